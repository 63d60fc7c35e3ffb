"""The Lightning connector. Every `Trainer` loads its entry points, so this file imports nothing."""

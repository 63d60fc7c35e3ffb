"""Presents results as text and as HTML."""

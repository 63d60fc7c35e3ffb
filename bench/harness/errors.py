"""The errors that the harness reports without a traceback."""


class ScenarioError(Exception):
    """A scenario or an option is invalid, or the selected system cannot express it."""


class RunError(Exception):
    """A run cannot continue."""

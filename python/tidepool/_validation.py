from tidepool.errors import InvalidArgumentError


def require_at_least(minimum: int, **arguments: int) -> None:
    """Raise an error that names the first of `arguments` whose value is below `minimum`."""
    for name, value in arguments.items():
        if value < minimum:
            raise InvalidArgumentError(f"{name} must be at least {minimum}, got {value}")


def require_not_empty(**arguments: object) -> None:
    """Refuse empty strings, such as those of unset variables. Only None selects a default."""
    for name, value in arguments.items():
        if value == "":
            raise InvalidArgumentError(f"{name} must be None or a non-empty string")

from tidepool.errors import InvalidArgumentError


def require_at_least(minimum: int, **arguments: int) -> None:
    """Raise an error that names the first of `arguments` whose value is below `minimum`."""
    for name, value in arguments.items():
        if value < minimum:
            raise InvalidArgumentError(f"{name} must be at least {minimum}, got {value}")

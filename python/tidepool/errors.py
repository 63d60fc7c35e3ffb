"""One exception class for each error code of the library."""

from typing import ClassVar


# Not an OSError: fsspec and the standard library treat any OSError as a missing path in several
# functions, which would turn an outage into an incomplete listing.
class TidepoolError(Exception):
    """The base class of every error that Tidepool reports."""

    code: ClassVar[str] = "internal"
    is_retryable: ClassVar[bool] = False


class RetryableError(TidepoolError):
    """The same request may succeed later."""

    is_retryable = True


class InvalidArgumentError(TidepoolError, ValueError):
    """An argument or a configuration value is invalid."""

    code = "invalid_argument"


class NotFoundError(TidepoolError, FileNotFoundError):
    """The dataset, version, key or pin does not exist."""

    code = "not_found"


class AlreadyExistsError(TidepoolError, FileExistsError):
    """The name or key is already in use."""

    code = "already_exists"


class OutOfRangeError(TidepoolError, ValueError):
    """The offset is beyond the end of the object."""

    code = "out_of_range"


class PermissionDeniedError(TidepoolError, PermissionError):
    """The credentials do not allow the operation."""

    code = "permission_denied"


class ChecksumMismatchError(TidepoolError):
    """No tier holds the bytes that were published."""

    code = "checksum_mismatch"


class MalformedDataError(TidepoolError):
    """A message or stored structure cannot be parsed."""

    code = "malformed_data"


class ConflictError(TidepoolError):
    """A precondition failed, such as a draft that a newer attempt has fenced."""

    code = "conflict"


class CancelledError(TidepoolError):
    """The read was cancelled or its version was closed."""

    code = "cancelled"


class InputOutputError(TidepoolError):
    """A file or device operation failed."""

    code = "io_error"


class UnavailableError(RetryableError):
    """A service is unreachable."""

    code = "unavailable"


class DeadlineExceededError(RetryableError):
    """The timeout expired. The operation may or may not have taken effect."""

    code = "deadline_exceeded"


class OverloadedError(RetryableError):
    """The request was refused by backpressure."""

    code = "overloaded"


class StorageFullError(RetryableError):
    """The source tier has no space left."""

    code = "storage_full"


_ERROR_CLASSES = {
    error_class.code: error_class
    for error_class in (*TidepoolError.__subclasses__(), *RetryableError.__subclasses__())
    if error_class is not RetryableError
}


def create_error(code: str, message: str) -> TidepoolError:
    """Return the exception for the library's error `code`. The extension module calls this."""
    return _ERROR_CLASSES.get(code, TidepoolError)(message)

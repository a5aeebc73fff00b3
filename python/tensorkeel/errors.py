"""Errors, organised by what the caller should do next. Bad arguments raise ValueError or TypeError."""


class Error(Exception):
    """The base of tensorkeel's errors."""


class Miss(Error):
    """It does not exist, or no longer does. Recompute it."""


class Retryable(Error):
    """Nothing was written, and a later attempt may succeed."""


class Moved(Retryable):
    """The handle was superseded. Open the session again."""


class Unavailable(Retryable):
    """Something that is needed cannot be reached now."""


class Shed(Unavailable):
    """The node is overloaded, and has refused the call. Go on without it, or retry after a pause."""


class Full(Retryable):
    """There is no room. Release or free something first."""


class Unconfirmed(Error):
    """It may have landed. Repeating the same call is safe."""


class Conflict(Error):
    """Nothing was written: that version or position holds other contents."""


class Denied(Error):
    """Nothing was done: this user may not ask that."""

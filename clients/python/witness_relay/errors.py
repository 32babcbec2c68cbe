"""The error of every call."""

from typing import Any

Json = dict[str, Any]


class RelayError(Exception):
    """A failed call. `code` is the API's, and None if the relay's answer is missing or invalid.

    `body` is the relay's error, with fields such as `state` and `signed`. A request that got no
    answer may have taken effect.
    """

    def __init__(
        self, message: str, retryable: bool = False, status: int = 0, body: Json | None = None
    ) -> None:
        self.retryable, self.status, self.body = retryable, status, body or {}
        self.code: str | None = self.body.get("code")
        # The relay process that has answered, if any.
        self.instance: str | None = None
        super().__init__(f"{message} (HTTP {status}, {self.code})" if self.code else message)


def create_api_error(status: int, code: str, message: str) -> RelayError:
    """Return the error that a relay would give, for a session that knows the answer itself."""
    return RelayError(message, status == 412, status, {"code": code})


def describe_change() -> RelayError:
    """Return an error after which a session repeats its attempt at once."""
    return create_api_error(412, "instance_changed", "the session changed during the call")


def parse_error(status: int, body: Any, instance: str | None = None) -> RelayError:
    match body:
        case {"code": str(), "message": str(message), "retryable": bool(retryable)}:
            error = RelayError(message, retryable, status, body)
            error.instance = instance
            return error
    return RelayError(f"invalid response from the relay: HTTP {status} without an error's fields")

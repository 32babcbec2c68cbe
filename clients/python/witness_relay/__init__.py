"""A client of the witness-relay validator API, which needs only the standard library.

A validator uses a `Session`. `Client.call` sends one request of any other call in docs/api.md.
Views, headers, rosters and commitments are dictionaries with the API's JSON fields.
"""

from .client import Client, Witness
from .errors import RelayError
from .session import Session, Verdict

__all__ = ["Client", "RelayError", "Session", "Verdict", "Witness"]

"""Sign and submit readings to a Tidewatch valley, follow its log, and verify its receipts.

The package follows docs/formats.md, and shares no code or cryptographic library with the node.
"""

from .client import Client, NumberTaken
from .entry import Entry, Gap, Kind, Measurement, Reading
from .errors import Invalid
from .proofs import Page, Receipt, Seal
from .roster import Roster, Sensor

__all__ = [
    "Client",
    "Entry",
    "Gap",
    "Invalid",
    "Kind",
    "Measurement",
    "NumberTaken",
    "Page",
    "Reading",
    "Receipt",
    "Roster",
    "Seal",
    "Sensor",
]

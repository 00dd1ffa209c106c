"""Sign and submit readings to a Tidewatch valley, follow its log, and verify its receipts.

The package follows docs/formats.md, and shares no code or cryptographic library with the node.
"""

from .client import Client, NumberTaken
from .entry import Entry, Gap, Kind, LogTime, Measurement, Pack, Reading, Sheet
from .errors import Forked, Invalid, RosterWarning, Unverified
from .gauges import Gauge
from .history import History
from .light import View
from .proofs import Page, Receipt, Seal, TimeProof
from .roster import Roster, Sensor

__all__ = [
    "Client",
    "Entry",
    "Forked",
    "Gap",
    "Gauge",
    "History",
    "Invalid",
    "Kind",
    "LogTime",
    "Measurement",
    "NumberTaken",
    "Pack",
    "Page",
    "Reading",
    "Receipt",
    "Roster",
    "RosterWarning",
    "Seal",
    "Sensor",
    "Sheet",
    "TimeProof",
    "Unverified",
    "View",
]

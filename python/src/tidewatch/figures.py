"""Which values count in a crest."""

from .entry import Kind, Measurement

# What can be true, and what loggers print when a measurement fails.
_POSSIBLE: dict[int, tuple[int, int]] = {
    Kind.LEVEL: (-900, 6000),
    Kind.RAIN: (0, 2000),
    Kind.FLOW: (-20_000, 500_000),
    Kind.BATTERY: (0, 900),
    Kind.TEMPERATURE: (-90, 150),
    Kind.VELOCITY: (-30, 30),
}
_FAILURE_CODES = {999, 999.9, 999.99, 6999, 7999, 9999, 9999.9, 9999.99, 32767, 32768, 65535, 99999, 999999}
_NEGATIVE_FAILURE_CODES = {-99, -99.9, -99.99}
_FAILED_THERMOMETER = 85


def is_failure_code(measured: Measurement) -> bool:
    value = float(measured.quantity)
    code = abs(value) if measured.kind in _POSSIBLE else -value
    return value in _NEGATIVE_FAILURE_CODES or code in _FAILURE_CODES


def is_possible(measured: Measurement) -> bool:
    least, most = _POSSIBLE.get(measured.kind, (float("-inf"), float("inf")))
    has_failed = measured.kind == Kind.TEMPERATURE and measured.quantity == _FAILED_THERMOMETER
    return least <= float(measured.quantity) <= most and not has_failed and not is_failure_code(measured)

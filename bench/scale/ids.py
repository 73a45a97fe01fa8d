"""Shipment ids with no locality, as SQL. A shipment's scans lie days apart, and its id says nothing of where.

So no mapper can combine them, and no statistics can skip them. An id is still a permutation of a shipment's number,
which lets the oracle count billions of shipments without a shuffle.
"""

SCANS_PER_SHIPMENT = 5
EVENTS = ["pickup", "inbound", "sorted", "outbound", "out_for_delivery", "delivered"]
# `firstlight generate` multiplies a shipment's number by a step, modulo a prime.
ID_STEP, ID_PRIME = 48_271, 999_999_999_989
GENERATED_NUMBER = (
    f"(shipment_id + shipment_id % {ID_STEP} * {pow(-ID_PRIME, -1, ID_STEP)} % {ID_STEP} * {ID_PRIME}) // {ID_STEP}"
)
# The permutation is a Feistel network on two halves of 20 bits, with a round for each multiplier.
HALF = 1 << 20
MULTIPLIERS = (2_654_435_761, 2_246_822_519, 3_266_489_917)


def scattered_id(table_rows: int) -> str:
    """The new id of a generated scan. Each event is moved to a shipment that is a sixth of the table further on."""
    shipments = max(1, table_rows // SCANS_PER_SHIPMENT)
    moved = f"{GENERATED_NUMBER} + list_position({EVENTS}, event)::BIGINT * {shipments // len(EVENTS)}"
    return _feistel(f"(({moved}) % {shipments})", MULTIPLIERS)


def number_of(scattered: str) -> str:
    return _feistel(scattered, MULTIPLIERS[::-1])


def _feistel(value: str, multipliers: tuple[int, ...]) -> str:
    high, low = f"({value} >> 20)", f"({value} & {HALF - 1})"
    for multiplier in multipliers:
        high, low = low, f"xor({high}, (({low} * {multiplier}) >> 16) & {HALF - 1})"
    return f"({low} * {HALF} + {high})"

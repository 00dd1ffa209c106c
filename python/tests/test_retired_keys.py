"""Kept proofs whose signers have all been replaced."""

from copy import copy
from json import loads

import pytest

from tidewatch import Invalid, Receipt, Roster
from tidewatch.editions import epoch_of


def test_a_receipt_that_retired_keys_could_have_forged_is_not_verified(published):
    roster, vectors = Roster(published("rosters.toml")), loads(published("rosters.json"))
    true = (Receipt.from_json(case["receipt"]) for case in vectors["receipts"] if case["valid"])
    receipt = min(true, key=lambda it: it.seal.size)
    assert epoch_of(receipt.seal.round) < vectors["seated_in"]
    receipt.verify(roster)

    newest = roster._editions[-1] = copy(roster._editions[-1])
    object.__setattr__(newest, "vote_keys", ())
    with pytest.raises(Invalid, match="have been replaced") as refusal:
        receipt.verify(roster)
    assert refusal.typename == "Unverified"

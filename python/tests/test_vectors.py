"""The package against the vectors that the node's code made."""

import tomllib
from contextlib import nullcontext
from copy import deepcopy
from dataclasses import replace
from json import loads
from pathlib import Path

import pytest

from tidewatch import Entry, Invalid, Kind, Measurement, Page, Reading, Receipt, Roster, Seal, Sensor
from tidewatch.marks import Mark, leaf_from_hex
from tidewatch.merkle import leaf_hash
from tidewatch.proofs import FreshnessProof, StateProof, TimeProof


def test_the_roster_gives_the_network_and_the_quorum(roster, vectors):
    assert (roster.network.hex(), roster.quorum) == (vectors["network"], vectors["quorum"])
    assert Seal.from_json(vectors["receipts"][0]["seal"]).message(roster).hex() == vectors["seal_message"]


def test_unsound_rosters_are_refused(roster_toml):
    first, second, *_ = tomllib.loads(roster_toml)["node"]
    for old, new, reason in [
        (first["possession"], second["possession"], "does not prove"),
        (first["key"], second["key"], "twice"),
        (first["key"], "00" * 32, "prime order"),
        ("lanes = 3", "lanes = 17", "out of range"),
        ("epoch = 1", "epoch = 2", "its epoch is 2"),
        ("epoch = 1", "", "malformed"),
    ]:
        with pytest.raises(Invalid, match=reason):
            Roster(roster_toml.replace(old, new))


def test_signing_gives_the_same_bytes(roster, vectors):
    for case in vectors["signed"]:
        sensor = Sensor(roster, bytes.fromhex(case["seed"]))
        match case["payload"]:
            case {"gap": gap}:
                entry = sensor.gap(gap["from"], gap["to"])
            case {"reading": reading}:
                measurements = [Measurement(**fields) for fields in reading["measurements"]]
                entry = sensor.reading(reading["number"], *measurements, time_ms=reading["time_ms"])
        made = roster.message(entry.payload).hex(), bytes(entry).hex(), leaf_hash(entry).hex()
        assert made == (case["message"], case["entry"], case["leaf"])
        assert Entry.from_hex(case["entry"]) == entry


def test_packs_are_as_published(roster):
    packs = loads((Path(__file__).parents[2] / "docs/vectors/packs.json").read_text())
    for case in packs["signed"]:
        rows = [
            (it["time_ms"], tuple(Measurement(**m) for m in it["measurements"])) for it in case["readings"]
        ]
        [pack] = Sensor(roster, bytes.fromhex(case["seed"])).backlog(case["readings"][0]["number"], rows)
        assert bytes(pack).hex() == case["entry"]
        places, entries = zip(*Entry.from_hex(case["entry"]).unpack(7), strict=True)
        assert [(it.payload.time_ms, it.payload.measurements) for it in entries] == rows
        assert places[:3] == (7.01, 7.02, 7.03) and bytes(entries[1]) == bytes(pack)
        roster.verify_entry(entries[1])
    for case in packs["malformed"]:
        with pytest.raises(Invalid):
            leaf_from_hex(case["entry"])


def test_imports_are_as_published(roster: Roster) -> None:
    cases = loads((Path(__file__).parents[2] / "docs/vectors/imports.json").read_text())["signed"]
    for case in cases:
        entry = Entry.from_hex(case["entry"])
        roster.verify_entry(entry)
        for (_, row), it in zip(entry.unpack(0), case["readings"], strict=True):
            values = tuple(Measurement(**m) for m in it["measurements"])
            assert row.payload == Reading(1, it["number"], it["time_ms"], values, it.get("import", False))
    rows = [(cases[0]["readings"][0]["time_ms"], [Measurement.of(Kind.LEVEL, "3.400")])]
    [signed] = Sensor(roster, bytes.fromhex(cases[0]["seed"])).backlog(1, rows, is_import=True)
    assert bytes(signed).hex() == cases[0]["entry"]


def test_decimals_keep_their_digits():
    assert Measurement.of(Kind.LEVEL, "-1.250") == (1, -3, -1250)
    assert str(Measurement(1, -3, -1250).quantity) == "-1.250"
    with pytest.raises(Invalid):
        Measurement.of(Kind.LEVEL, "NaN")


def test_malformed_entries_are_refused(vectors, marks):
    for case in vectors["malformed"] + marks["malformed"]:
        with pytest.raises(Invalid):
            leaf_from_hex(case["entry"])
            pytest.fail(case["why"])


def test_receipts_verify(roster, vectors):
    for json in vectors["receipts"]:
        receipt = Receipt.from_json(json)
        receipt.verify(roster)
        assert receipt.to_json() == json


def test_false_receipts_are_refused(roster, vectors):
    for case in vectors["false_receipts"]:
        receipt = Receipt.from_json(case["receipt"])
        with pytest.raises(Invalid):
            receipt.verify(roster)
            pytest.fail(case["why"])


def test_a_page_verifies_only_whole_and_in_its_place(roster, vectors):
    for page in map(Page.from_json, vectors["pages"]):
        page.verify(roster)
        for changes in [
            {"start": page.start + 1},
            {"entries": page.entries[::-1]},
            {"entries": page.entries[:-1]},
        ]:
            with pytest.raises(Invalid):
                replace(page, **changes).verify(roster)


def bits(time):
    return time.era << 48 | time.seconds if time else 0


def test_marks_have_the_published_fields(marks):
    log = list(map(leaf_from_hex, marks["log"]))
    assert [bytes(leaf).hex() for leaf in log] == marks["log"]
    assert sum(isinstance(leaf, Mark) for leaf in log) == len(marks["marks"])
    for case in marks["marks"]:
        mark, fields = log[case["index"]], case["mark"]
        assert bits(mark.time) == fields["time"]
        for name in "round", "previous", "dated", "is_closing":
            assert getattr(mark, name) == fields[name]
        for name in "roster", "state", "nonces":
            assert getattr(mark, name).hex() == fields[name]


def test_proofs_of_times_and_states_verify(roster, marks):
    for case in marks["time_proofs"]:
        proof = TimeProof.from_json(case["proof"])
        assert (bits(proof.verify(roster)), proof.to_json()) == (case["time"], case["proof"])
    for json in marks["state_proofs"]:
        StateProof.from_json(json).verify(roster)


@pytest.mark.parametrize(
    "kind, key",
    [
        (TimeProof, "false_time_proofs"),
        (TimeProof, "false_bounded_proofs"),
        (StateProof, "false_state_proofs"),
    ],
)
def test_false_proofs_of_times_and_states_are_refused(roster, marks, kind, key):
    for case in marks[key]:
        with pytest.raises(Invalid):
            kind.from_json(case["proof"]).verify(roster)
            pytest.fail(case["why"])


def test_only_true_proofs_of_freshness_verify(roster, published):
    nonces = loads(published("nonces.json"))
    for case in nonces["proofs"]:
        FreshnessProof.from_json(case["proof"]).verify(roster, bytes.fromhex(case["nonce"]))
    for case in nonces["false_proofs"]:
        with pytest.raises(Invalid):
            FreshnessProof.from_json(case["proof"]).verify(roster, bytes.fromhex(case["nonce"]))
            pytest.fail(case["why"])


def test_receipts_are_judged_across_epochs(published):
    roster, vectors = Roster(published("rosters.toml")), loads(published("rosters.json"))
    assert (roster.epoch, roster.hash.hex()) == (vectors["epoch"], vectors["hash"])
    judge_receipts(roster, vectors)


@pytest.mark.parametrize("name", ["restores.json", "restored-heads.json"])
def test_receipts_of_a_lost_log_are_refused_after_a_restore(published, name):
    vectors = loads(published(name))
    judge_receipts(Roster(vectors["roster"]), vectors)


def test_a_bare_receipt_from_after_a_restore_may_be_of_an_abandoned_try(published):
    vectors = loads(published("restores.json"))
    roster = Roster(vectors["roster"])
    true = (case["receipt"] for case in vectors["receipts"] if case["valid"])
    receipt = Receipt.from_json(max(true, key=lambda it: it["seal"]["head"]["round"]))
    receipt.verify_sealed(roster)
    with pytest.raises(Invalid, match="may be of a log that was lost"):
        receipt.verify(roster)


def judge_receipts(roster, vectors):
    for case in vectors["receipts"]:
        json = case["receipt"]
        page = Page.from_json(
            {**json, "from": json["index"], "entries": [json["entry"]], "proof": json["path"]}
        )
        with nullcontext() if case["valid"] else pytest.raises(Invalid):
            page.verify(roster)


def test_only_seals_from_before_a_change_of_nodes_are_outdated(published):
    roster, vectors = Roster(published("rosters.toml")), loads(published("rosters.json"))
    for seal in (Seal.from_json(case["receipt"]["seal"]) for case in vectors["receipts"]):
        is_present = seal.round >> 40 >= vectors["seated_in"] - 1
        with nullcontext() if is_present else pytest.raises(Invalid, match="older"):
            roster.refuse_outdated(seal)
    for change in tomllib.loads(published("rosters.toml"))["change"]:
        roster.refuse_outdated(Seal.from_json(change["closing"]["mark"]["seal"]))


def test_a_false_change_leaves_the_roster_as_it_was(published):
    toml = published("rosters.toml")
    first_toml, (true, second, _) = toml.split("[[change]]")[0], tomllib.loads(toml)["change"]
    roster, closing = Roster(first_toml), true["closing"]
    order, unsealed = closing["order"], deepcopy(closing)
    unsealed["mark"]["seal"]["signers"] = "0b"
    for lie, reason in [
        (second, "another epoch"),
        ({**true, "text": true["text"].replace("weir", "wear")}, "another text"),
        ({**true, "closing": {**closing, "order": order[:180] + "03" + order[182:]}}, "did not sign"),
        (
            {**true, "closing": {**closing, "order": order[:-96] + second["closing"]["order"][-96:]}},
            "did not sign",
        ),
        ({**true, "closing": unsealed}, "not signed by a quorum"),
        ({**true, "text": 7}, "no text"),
        (None, "malformed"),
    ]:
        with pytest.raises(Invalid, match=reason):
            roster.follow(lie)
    roster.follow(true)
    assert (roster.epoch, roster.revoked) == (2, {0})
    with pytest.raises(Invalid, match="another epoch"):
        roster.follow(true)


def test_only_the_true_change_is_followed(published):
    vectors = loads(published("changes.json"))
    for case in vectors["changes"]:
        roster = Roster(vectors["roster"])
        with nullcontext() if case["valid"] else pytest.raises(Invalid):
            roster.follow(case["change"])
        assert roster.epoch == 2 + case["valid"], case["what"]


def test_a_later_mark_bounds_the_time_of_a_seal(roster, marks):
    for case in marks["bounded_proofs"]:
        proof = TimeProof.from_json(case["proof"])
        proof.verify(roster)
        assert (bits(proof.sealed_before), proof.to_json()) == (case["before"], case["proof"])

#!/usr/bin/env python3
"""Splits each reading's wait along its critical path: anatomy.py [-v] TRACE...

Traces come from `TW_TRACE=FILE tidewatch sim`. Several are pooled. All times are in ms, and only correct nodes count.
"""
import bisect
import sys
from collections import Counter, defaultdict

import numpy as np

LIAR, ENTER, WRITE, SIGHT, WHOLE, KEEP, CAST, LEARN, LOGGED, SIGNED, SAVED, TAKEN, CARRIED, ASK, BUSY = range(15)
ECHO, READY, SEAL, DISMISS = range(4)
PARTS = ["home", "carry", "pace", "lane", "spread", "echo", "repair", "lost", "dismiss", "anchor", "seal", "receipt"]
INF = float("inf")


def by(rows, key):
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return groups


def analyse(path, figures, verbose):
    raw = np.fromfile(path, dtype="<u4").reshape(-1, 8).astype(np.int64)
    roster = raw[raw[:, 0] == LIAR]
    liar, lanes = roster[:, 3].astype(bool), int(roster[0, 4])
    origin, length = roster[0, 2], roster[0, 5]
    correct, full = int((~liar).sum()), (1 << lanes) - 1
    raw = raw[np.argsort(raw[:, 2], kind="stable")]

    def rows(kind, everyone=False):
        picked = raw[(raw[:, 0] == kind) & (everyone | ~liar[raw[:, 1]])]
        return [(node, (at - origin) / 1e3, *rest) for _, node, at, *rest in picked.tolist()]

    enters = by(rows(ENTER), lambda row: row[2])
    enter, period = {}, {}
    for r, group in enters.items():
        enter[r], period[r] = group[len(group) // 2][1], np.median([row[3] for row in group]) / 1e3
        if 0 <= enter[r] < length:
            figures["period"].append(period[r])
            figures["retry"].append(np.median([row[4] for row in group]) / 1e3)
            figures["late timer"].append(np.median([row[5] for row in group]) / 1e3)
            figures["sending rate, kB/s"].append(np.median([row[6] for row in group]) / 1e3)
            figures["entry skew"].append(group[-1][1] - group[0][1])
    logged = {row[2]: row[3:5] for row in rows(LOGGED)}
    writes = {(row[2], row[3], row[0]): row[1] for row in rows(WRITE, True)}
    figures["yield that authors assume, %"] += [row[6] for row in rows(WRITE) if 0 <= row[1] < length]
    machines = by([row for row in rows(BUSY, True) if 0 <= row[1] < length], lambda row: row[0]).values()
    loads = [((group[-1][3] - group[0][3]) / 10 / (group[-1][1] - group[0][1]), group) for group in machines]
    if loads:
        figures["machines: % busy"] += [load for load, _ in loads]
        figures["machines: queue of the busiest"] += [row[2] / 1e3 for row in max(loads)[1]]
    keeps, wholes = (by(rows(kind), lambda row: row[2:4]) for kind in (KEEP, WHOLE))
    casts, learns = (by(rows(kind), lambda row: (row[3], row[2], row[5])) for kind in (CAST, LEARN))
    asks = by(rows(ASK), lambda row: row[2:4])

    # When each node knew a seal for each round or a later one, and when it saw each round closed.
    seals, closed, known, dismissals = defaultdict(lambda: ([], [])), defaultdict(dict), Counter(), {}
    closer, passed = {}, set()
    for node, at, r, sort, bits, digest, _ in rows(LEARN):
        if sort == SEAL:
            seals[node][0].append(r), seals[node][1].append(at)
        elif sort == DISMISS:
            dismissals.setdefault((bits, r), at)
        else:
            known[node, r] |= bits & full
            if sort == READY and bits >> 16:
                passed.add(r)
            if known[node, r] == full:
                closed[r].setdefault(node, at), closer.setdefault(r, (sort, r, digest))
    nodes = [node for node in range(len(liar)) if not liar[node]]

    def sealed_at(node, r):
        rounds, times = seals[node]
        place = bisect.bisect_left(rounds, r)
        return times[place] if place < len(times) else INF

    def last_cast(key):
        made = learns[key][0][1]
        return max((row[1] for row in casts.get(key, []) if row[1] <= made), default=made)

    for key, group in casts.items():
        sort, r, _ = key
        if sort in (ECHO, SEAL) and len({row[0] for row in group}) == correct and 0 <= group[-1][1] < length:
            last, got = group[-1][1], {row[0]: row for row in learns.get(key, [])}
            if sort == ECHO and (group[0][4] != full or r not in logged or logged[r][0] != full):
                continue
            if any(row[6] > 1 for row in got.values()) and min(row[1] for row in got.values()) < last + 100:
                continue  # Liars voted in time, so the quorum was not bare.
            held = [min(got[n][1] if n in got else INF, sealed_at(n, r), closed[r].get(n, INF) if sort == ECHO else INF) for n in nodes]
            name = "echo" if sort == ECHO else "seal"
            figures[f"{name}: last vote to all"].append(max(held) - last)
            figures[f"{name}: last vote to made"].append(min(held) - last)
            figures[f"{name}: made to all"].append(max(held) - min(held))
            figures[f"{name}: first vote to last"].append(last - group[0][1])

    # Each round's milestones, as (end, part).
    phases, done = {}, {}
    for r, (kept, _) in sorted(logged.items()):
        if r not in enter or not closed[r]:
            continue
        out = have = enter[r]
        notes, honest = [], []
        for lane in range(lanes):
            if not kept >> lane & 1 or not keeps.get((r, lane)):
                notes.append("-")
                continue
            (author, size, body), _ = Counter(row[4:7] for row in keeps[r, lane]).most_common(1)[0]
            whole = [row[1] for row in wholes.get((r, lane), []) if row[6] == body]
            began = whole[0] if liar[author] and whole else writes.get((r, lane, author), enter[r])
            out, have = max(out, began), max(have, max(row[1] for row in keeps[r, lane] if row[6] == body))
            notes.append(f"{'L' if liar[author] else 'c'}{size // 1000}k:{began - enter[r]:.0f}+{(whole or [began])[-1] - began:.0f}")
            if not whole or not 0 <= enter[r] < length:
                continue
            certified = min(closed[r].values())
            if not liar[author]:
                honest.append(whole[-1] - began)
                figures["vertex: written to last node"].append(whole[-1] - began)
                figures["vertex: written to median node"].append(whole[len(whole) // 2] - began)
                figures["vertex: kB"].append(size / 1e3)
                figures["vertex: % that asked"].append(100 * len({row[0] for row in asks.get((r, lane), [])}) / correct)
            else:
                figures["liar's vertex: first node to last"].append(whole[-1] - began)
                figures["liar's vertex: kB"].append(size / 1e3)
                if whole[-1] > certified:
                    figures["liar's vertex: certified to last node"].append(whole[-1] - certified)
                    figures["liar's vertex: nodes lacking it then"].append(sum(at > certified for at in whole))
        if len(honest) == lanes:
            figures["round: slowest of its vertices"].append(max(honest))
        shut = max(min(closed[r].get(n, INF), sealed_at(n, r)) for n in nodes)
        if kept != full or r in passed:
            steps = [(shut, "dismiss"), (have, "repair")]
        else:
            steps = [(out, "lane"), (last_cast(closer[r]), "spread"), (shut, "echo"), (have, "repair")]
        phases[r] = list(zip(np.maximum.accumulate([at for at, _ in steps]), [part for _, part in steps]))
        done[r] = phases[r][-1][0]
        if verbose:
            marks = " ".join(f"{part} {at - enter[r]:.0f}" for at, part in phases[r])
            seal = np.median([sealed_at(n, r) for n in nodes]) - enter[r]
            print(f"r{r} at {enter[r]:.0f} P {period[r]:.0f} | {marks} sealed {seal:.0f} {'PASSED' * (r in passed)} | {' '.join(notes)}")
    if verbose:
        print("dismissals (lane, term):", {key: round(at) for key, at in dismissals.items()})
    figures["dismissals in a run"].append(sum(0 <= at < length for at in dismissals.values()))

    def charge(parts, r, start, end, rest):
        for until, part in phases.get(r, []):
            step = max(0, min(until, end) - start)
            parts[part] += step
            start += step
        parts[rest] += max(0, end - start)

    seal_keys = sorted((key[1], group[0][1], key) for key, group in learns.items() if key[0] == SEAL)
    tails, rounds = {}, sorted(phases)
    for r in rounds:
        covering = [(at, s, key) for s, at, key in seal_keys if s >= r]
        if not covering:
            continue
        _, s, key = min(covering)
        voted, parts = max(last_cast(key), enter[r]), Counter()
        blocker = max((b for b in rounds if s - 40 < b <= s and done[b] <= voted + 50), key=done.get, default=r)
        in_doubt = any(b in passed for b in range(s - 8, s + 1))
        if blocker > r:
            # Its own seal was overtaken, or an anchor was needed.
            charge(parts, r, enter[r], voted, "anchor" if in_doubt else "seal")
        else:
            charge(parts, blocker, enter[r], voted, "anchor" if in_doubt else "seal")
        seen = max(voted, np.median([sealed_at(n, r) for n in nodes]))
        parts["seal"] += seen - voted
        tails[r] = (parts, seen)

    signed = {row[2:4]: row[1] for row in rows(SIGNED, True)}
    taken = {}
    for row in rows(TAKEN):
        taken.setdefault(row[2:4], row[1])
    home = {row[2:4]: row[0] for row in rows(SIGNED, True)}
    dropped = {row[2:4] for row in rows(CARRIED, True) if row[4] in logged and not logged[row[4]][0] >> row[5] & 1}
    order = sorted(logged)
    sizes, starts = [logged[r][1] for r in order], list(np.maximum.accumulate([enter[r] for r in rounds]))
    readings = []
    for _, at, sensor, number, index, _, _ in rows(SAVED, True):
        due = signed.pop((sensor, number), None)
        if due is None:
            continue
        r, parts = order[min(bisect.bisect_right(sizes, index), len(order) - 1)], Counter()
        if r not in tails:
            continue
        # A reading needs about one hop to reach its author.
        first = rounds[min(bisect.bisect_left(starts, due + 30), len(rounds) - 1)]
        rescued = taken.get((sensor, number), INF) if liar[home[sensor, number]] else due
        now = due
        for k in range(min(first, r), r + 1):
            if k not in enter or enter[k] <= now:
                continue
            free = enter[k]
            if k - 1 in enter and k - 3 in phases and enter[k] > enter[k - 1] + period[k - 1] + 30:
                gate = list(closed[k - 3].values())
                if abs(gate[len(gate) // 2] - enter[k]) < 40:
                    free = max(now, enter[k - 1] + period[k - 1])
            is_home = k > first and rescued < INF and rescued + 30 > enter[k - 1 if k - 1 in enter else k]
            missed = "home" if is_home else "lost" if (sensor, number) in dropped else "carry"
            parts["pace" if k <= first else missed] += free - now
            charge(parts, k - 3, free, enter[k], "pace")
            now = enter[k]
        parts.update(tails[r][0])
        parts["receipt"] += at - tails[r][1]
        parts["pace"] -= max(0, due - enter[r])
        readings.append([due, at - due] + [parts[part] for part in PARTS])
    readings += [[due, 1e6] + [0] * len(PARTS) for due in signed.values()]
    return np.array(readings)


def main():
    verbose, figures = "-v" in sys.argv, defaultdict(list)
    runs = [analyse(path, figures, verbose) for path in sys.argv[1:] if path != "-v"]
    print("each run, p50/p99:", "  ".join("%.0f/%.0f" % tuple(np.percentile(run[:, 1], [50, 99])) for run in runs))
    # A run of 120 s keeps the promise if no more than 1.2 s' worth of its readings are that late.
    for limit in 2, 3:
        late = [(run[:, 1] > 1000 * limit).mean() * run[:, 0].max() / 1e3 for run in runs]
        print(f"seconds' worth over {limit} s: mean {np.mean(late):.2f}, each", " ".join(f"{it:.1f}" for it in late))
    pooled = np.concatenate(runs)
    print(f"{'':16}{'wait':>7}" + "".join(f"{part:>8}" for part in PARTS))
    for span, readings in ("all", pooled), ("after 8 s", pooled[pooled[:, 0] > 8000]):
        for name, band in ("p50", [45, 55]), ("p99", [98.2, 99.8]):
            if len(readings):
                low, high = np.percentile(readings[:, 1], band)
                means = readings[(low <= readings[:, 1]) & (readings[:, 1] <= high)].mean(axis=0)
                print(f"{span + ' ' + name:16}{means[1]:7.0f}" + "".join(f"{it:8.0f}" for it in means[2:]))
    for name, values in sorted(item for item in figures.items() if item[1]):
        p50, p90, p99 = np.percentile(np.minimum(values, 1e6), [50, 90, 99])
        print(f"  {name:42} p50 {p50:6.0f}  p90 {p90:6.0f}  p99 {p99:6.0f}  n {len(values)}")


main()

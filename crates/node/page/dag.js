// The DAG growing: a column for each round, a row for each lane, and under them the seals.
// A vertex's size shows its entries. Its edges go to the seal that it builds on, and to the slots that it links.

import { colour, dot, easel, label, line, pointAt, progress } from "./canvas.js";
import { $, count, duration, write } from "./words.js";

const ROUND_PX = 24;
const SLIDE_MS = 600;
/** With more lanes than this, the edges of sealed rounds would hide the vertices, and are left out. */
const LANES_LEGIBLE = 4;
const ROUNDS_KEPT = 100;
const [RIGHT, BOTTOM] = [16, 32];

/** A round's upper bits are its epoch. */
const inEpoch = (round) => count(round % 2 ** 40);

export function dag(view) {
  const canvas = $("#dag");
  const rounds = new Map();
  /** The right edge slides from one round to another. */
  let [from, to, movedAt] = [0, 0, 0];
  let drawn = [];
  const edge = () => from + (to - from) * progress(movedAt, SLIDE_MS);

  const repaint = easel(canvas, (pen, width, height) => {
    const { sealed_round, authors } = view.status.protocol;
    const [newest, laneHeight] = [edge(), (height - BOTTOM) / authors.length];
    const x = (round) => width - RIGHT - (newest - round) * ROUND_PX;
    const y = (lane) => (lane + 0.5) * laneHeight;
    drawn = [...rounds]
      .filter(([round]) => x(round) > -3 * ROUND_PX && x(round) < width + ROUND_PX)
      .flatMap(([round, slots]) => slots.map((slot, lane) => ({ ...slot, round, lane, x: x(round), y: y(lane) })));

    const seals = height - BOTTOM + 7;
    Object.assign(pen, { strokeStyle: `${colour.water}40`, lineWidth: 1 }).beginPath();
    const edgesAfter = authors.length > LANES_LEGIBLE ? sealed_round : 0;
    for (const slot of drawn.filter(({ round, base }) => base !== null && round > edgesAfter)) {
      const [round, lanes] = slot.links ?? [0, 0];
      const linked = authors.flatMap((_, lane) => ((lanes >> lane) & 1 ? [[x(round), y(lane)]] : []));
      for (const [endX, endY] of [[x(slot.base), seals], ...linked]) {
        const middle = (slot.x + endX) / 2;
        pen.moveTo(slot.x, slot.y);
        pen.bezierCurveTo(middle, slot.y, middle, endY, endX, endY);
      }
    }
    pen.stroke();
    line(pen, [[0, seals], [x(sealed_round), seals]], colour.good, 2);
    dot(pen, x(sealed_round), seals, 4, colour.good);
    label(pen, "seal", x(sealed_round) - 8, seals - 9, "right", colour.good);

    const fullest = Math.max(1, ...drawn.map((slot) => slot.entries));
    const largest = Math.min(ROUND_PX, laneHeight) * 0.34;
    for (const { x, y, round, lane, state, entries } of drawn) {
      const radius = largest * (0.35 + 0.65 * Math.sqrt(entries / fullest));
      if (state === "empty" || state === "passed") dot(pen, x, y, largest / 2, colour.panel, colour.warn);
      else if (round <= sealed_round) dot(pen, x, y, radius, colour.water);
      else if (state === "open") dot(pen, x, y, largest / 2, colour.panel, colour.dim);
      else dot(pen, x, y, radius, colour.crest);
      if (lane === 0 && round % 5 === 0) label(pen, inEpoch(round), x, height - 7);
    }
    return newest < to;
  });

  const slotAt = (x, y) => drawn.find((slot) => Math.hypot(slot.x - x, slot.y - y) < ROUND_PX / 2);
  pointAt(canvas, slotAt, ({ round, lane, state, author, entries }) => {
    const vertex = author === null ? "No vertex is held" : `By node ${author}; entries: ${count(entries)}`;
    return `Round ${inEpoch(round)}, lane ${lane}: ${state}\n${vertex}`;
  });

  return () => {
    const { round, sealed_round, round_trip_ms, dag } = view.status.protocol;
    dag.forEach(({ round, slots }) => rounds.set(round, slots));
    for (const old of rounds.keys()) if (old <= round - ROUNDS_KEPT || old > round) rounds.delete(old);
    if (round !== to) {
      from = Math.min(Math.max(edge(), round - dag.length), round);
      [to, movedAt] = [round, performance.now()];
    }
    write("#round", `Round ${inEpoch(round)}, sealed up to ${inEpoch(sealed_round)} · round trip ${duration(round_trip_ms)}`);
    repaint();
  };
}

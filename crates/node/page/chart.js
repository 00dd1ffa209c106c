// One gauge's newest readings over time.

import { colour, dot, easel, grid, label, line, scale, ticks } from "./canvas.js";
import { $, ago, count, write } from "./words.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [52, 8, 12, 20];
const LEVEL = 1;
/** The kinds of docs/formats.md, by their codes. */
const KINDS = [, ["level", "m"], ["rain", "mm"], ["flow", "m³/s"], ["battery", "V"], ["temperature", "°C"], ["velocity", "m/s"]];
/** The least range that the chart shows, so that a ripple does not look like a flood. */
const RANGE_MIN = 0.5;

const kind = (code) => KINDS[code] ?? [`kind${code}`, ""];
const amount = ({ value, exponent }) => Number(`${value}e${exponent}`);

export function chart(view) {
  let [points, unit] = [[], ""];

  const repaint = easel($("#chart"), (pen, width, height) => {
    if (!points.length) return;
    const [times, values] = [0, 1].map((axis) => points.map((point) => point[axis]));
    const [least, most] = [Math.min(...values), Math.max(...values)];
    const spare = Math.max((most - least) * 0.1, (RANGE_MIN - most + least) / 2);
    const [start, bed] = [Math.min(...times, view.now - 30_000), height - BOTTOM];
    const end = Math.max(...times, view.now);
    const [x, y] = [scale(start, end, LEFT, width - RIGHT), scale(least - spare, most + spare, bed, TOP)];
    grid(pen, ticks(least - spare, most + spare, height / 35), y, LEFT, width - RIGHT, unit);

    const path = points.map(([time, value]) => [x(time), y(value)]);
    line(pen, path, colour.water, 2);
    pen.lineTo(path.at(-1)[0], bed);
    pen.lineTo(path[0][0], bed);
    pen.fillStyle = pen.createLinearGradient(0, TOP, 0, bed);
    pen.fillStyle.addColorStop(0, `${colour.water}55`);
    pen.fillStyle.addColorStop(1, `${colour.water}05`);
    pen.fill();
    dot(pen, ...path.at(-1), 3.5, colour.crest);
    label(pen, ago(view.now - start), LEFT, height - 7, "left");
    label(pen, end - view.now > 1000 ? ago(view.now - end) : "now", width - RIGHT, height - 7, "right");
  });

  return () => {
    const { chosen, readings } = view;
    if (!chosen) return;
    // The last reading may be a backfilled one.
    const last = readings.at(-1);
    const newest = (last?.time_ms < chosen.time && readings.findLast((one) => one.time_ms === chosen.time)) || last;
    write("#gauge-name", `${chosen.name} · km ${chosen.km.toFixed(1)}`);
    const figures = newest?.measurements.map((one) => `${kind(one.kind)[0]} ${amount(one)} ${kind(one.kind)[1]}`);
    const words = newest && [...figures, `number ${count(newest.number)}`, ago(view.now - newest.time_ms)].join(" · ");
    write("#gauge-now", words ?? "No reading");

    // The level if the gauge measures one, or else whatever it gives first.
    const shown = newest?.measurements.find((one) => one.kind === LEVEL)?.kind ?? newest?.measurements[0].kind;
    points = readings.flatMap(({ time_ms, measurements }) => {
      const one = measurements.find((one) => one.kind === shown);
      return one ? [[time_ms, amount(one)]] : [];
    });
    points.sort(([a], [b]) => a - b);
    unit = kind(shown)[1];
    repaint();
  };
}

// Who signs and who is silent: a dot for each node, from upstream to downstream.

import { colour, dot, easel, label, pointAt } from "./canvas.js";
import { $, count, nodeName, visit, write } from "./words.js";

const [LEFT, RIGHT] = [44, 8];
const CELL_PX_MAX = 40;
/** About the height that a large valley's dots may take. */
const HEIGHT_PX = 70;
const NUMBERED_PX = 26;

const STATES = {
  signing: { fill: colour.good, ink: colour.night, words: "votes" },
  heard: { fill: colour.heard, ink: colour.text, words: "is heard from, but has not voted lately" },
  silent: { edge: colour.bad, ink: colour.bad, words: "is silent" },
  lying: { fill: colour.lie, ink: colour.night, words: "was caught lying, and is ignored" },
};

export function nodes(view) {
  const canvas = $("#nodes");
  const downstream = view.nodes.toSorted((a, b) => a.km - b.km);
  let [cell, rows, pitch] = [1, 1, 1];

  const repaint = easel(canvas, (pen, width) => {
    const room = width - LEFT - RIGHT;
    cell = Math.min(Math.max(Math.sqrt((room * HEIGHT_PX) / downstream.length), 7), CELL_PX_MAX);
    rows = Math.ceil(downstream.length / Math.floor(room / cell));
    pitch = room / Math.ceil(downstream.length / rows);
    canvas.style.height = `${Math.ceil(rows * cell) + 4}px`;
    downstream.forEach((node, at) => {
      const [x, y] = [LEFT + (Math.floor(at / rows) + 0.5) * pitch, 2 + ((at % rows) + 0.5) * cell];
      const { fill, edge, ink } = STATES[node.state];
      dot(pen, x, y, cell * 0.35, fill, edge);
      if (node.isAuthor) dot(pen, x, y, Math.min(cell * 0.35 + 3.5, cell * 0.6), null, colour.text);
      if (cell >= NUMBERED_PX) label(pen, node.id, x, y + 0.5, "center", ink);
    });
  });

  function nodeAt(x, y) {
    const row = Math.min(Math.max(Math.floor((y - 2) / cell), 0), rows - 1);
    return downstream[Math.floor((x - LEFT) / pitch) * rows + row];
  }
  function describe({ id, name, km, state }) {
    const hint = id === view.status.node ? "This page is its view" : "Click to see its page";
    return `Node ${nodeName({ id, name })}, km ${km}, ${STATES[state].words}\n${hint}`;
  }
  pointAt(canvas, nodeAt, describe, visit);

  return () => {
    for (const state in STATES) {
      write(`#node-counts .${state} b`, count(view.nodes.filter((node) => node.state === state).length));
    }
    repaint();
  };
}

// The gauges as a list, those that need a look first. Only a screenful or two are in the document.

import { $, aimedAt, arrange, count, distrust, freeboard, joined, make, metres, reporting, write } from "./words.js";

const ROWS_STEP = 30;
const FILTERS = {
  over: (gauge) => gauge.isOver,
  silent: (gauge) => gauge.state === "silent" || gauge.state === "unheard",
  late: (gauge) => gauge.state === "late",
  all: () => true,
};
const RANKS = { silent: 1, late: 2, revoked: 3, unseen: 4, on_time: 4, unheard: 5 };

const rank = (gauge) => (gauge.isOver ? 0 : Math.min(RANKS[gauge.state], gauge.suspension ? RANKS.revoked : Infinity));
/** A name without its case, accents, spaces and punctuation. */
const plain = (name) => name.normalize("NFD").replace(/[\p{M}\p{P}\s]/gu, "").toLowerCase();

export function list(view, choose) {
  const [rows, find, buttons] = [$("#rows"), $("#find"), [...$("#filters").children]];
  let [filter, room, found] = ["all", ROWS_STEP, []];
  const [isAimedAt, names] = [aimedAt(rows), view.sensors.map(({ name }) => plain(name))];

  function narrow(name) {
    [filter, room, rows.scrollTop] = [name, ROWS_STEP, 0];
    found = [];
    show();
  }
  for (const button of buttons) {
    button.addEventListener("click", () => {
      find.value = "";
      narrow(button.name);
    });
  }
  find.addEventListener("input", () => narrow("all"));
  find.addEventListener("keydown", ({ key }) => key === "Enter" && found[0] && choose(found[0]));
  $("#more").addEventListener("click", () => {
    room *= 2;
    show();
  });
  // The list is one stop for the tab key, and the arrow keys move within it.
  rows.addEventListener("keydown", (event) => {
    const side = { ArrowUp: "previousElementSibling", ArrowDown: "nextElementSibling" }[event.key];
    if (!side) return;
    event.preventDefault();
    event.target.closest("li")?.[side]?.firstChild.focus();
  });

  function row(gauge) {
    const cells = [make("b", {}, gauge.name), make("b"), make("span", { className: "note" }), make("span", { className: "note" })];
    return make("li", {}, make("button", { onclick: () => choose(gauge), onfocus: markStop }, ...cells));
  }

  function markStop() {
    const stop = rows.querySelector("button:focus") ?? rows.querySelector("button");
    for (const { firstChild } of rows.children) firstChild.tabIndex = firstChild === stop ? 0 : -1;
  }

  function show() {
    for (const button of view.river ? buttons : []) {
      const { length } = view.gauges.filter(FILTERS[button.name]);
      write(button.firstChild, count(length));
      button.classList.toggle("zero", length === 0);
    }
    for (const button of buttons) button.ariaPressed = button.name === filter;
    const sought = plain(find.value);
    const isExact = (gauge) => sought !== "" && names[gauge.id] === sought;
    const now = view.gauges.filter((gauge) => FILTERS[filter](gauge) && names[gauge.id].includes(sought));
    now.sort((a, b) => isExact(b) - isExact(a) || rank(a) - rank(b) || b.excess - a.excess || b.level - a.level);
    // The rows keep their places under the viewer's hand, and so do those of the alerts above them.
    found = isAimedAt() ? [...new Set([...found, ...now])] : now;
    $("#alerts").style.height = isAimedAt() ? `${$("#alerts").getBoundingClientRect().height}px` : "";
    for (const { key: gauge, firstChild: button } of arrange(rows, found.slice(0, room), row)) {
      const [, level, age, margin] = button.children;
      button.ariaPressed = gauge === view.chosen;
      write(level, gauge.level === null ? "–" : metres(gauge.level));
      write(age, view.river ? joined([reporting(gauge), distrust(gauge)]) : "unknown");
      write(margin, freeboard(gauge));
      age.dataset.tone = gauge.isLiar || gauge.state === "revoked" ? "lie" : gauge.isOverdue || gauge.suspension ? "warn" : "";
      for (const cell of [level, margin]) cell.dataset.tone = gauge.isOver ? "bad" : "";
    }
    markStop();
    write("#rows-note", found.length ? "" : sought ? "No gauge has such a name." : "There are none.");
    write("#more", `Show more of the other ${count(found.length - room)}`);
    $("#more").hidden = found.length <= room;
  }
  return show;
}

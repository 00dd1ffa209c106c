// Figures as people read them. Text from the roster or a node only ever reaches the page as text.

export const $ = (selector) => document.querySelector(selector);
export const count = (number) => Math.round(number).toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const metres = (level) => (level === null ? "no level" : `${level.toFixed(2)} m`);
export const nodeName = ({ id, name }) => `${id ?? "-"}${name ? ` (${name})` : ""}`;

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 10_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 120_000) return `${Math.round(ms / 1000)} s`;
  if (ms < 7_200_000) return `${Math.round(ms / 60_000)} min`;
  return ms < 172_800_000 ? `${Math.round(ms / 3_600_000)} h` : `${count(ms / 86_400_000)} days`;
}

export const ago = (ms) => (ms < -1000 ? `dated ${duration(-ms)} ahead` : `${duration(Math.max(ms, 0))} ago`);

/** How a gauge is reporting. */
export function reporting({ state, age, owed = [] }) {
  if (state === "revoked") return "key revoked";
  if (state === "unheard") return "has never reported";
  const when = Math.abs(age) < 10_000 ? "just now" : ago(age);
  if (state === "unseen") return `last saved ${when}`;
  if (state === "on_time") return when;
  const others = owed.length > 0 && owed.join() !== "level";
  return `${state}, ${when}${others ? `, owes ${owed.join(" and ")}` : ""}`;
}

/** How far a gauge is from its warning level, if it has one. */
export function freeboard({ level, warning, isOver }) {
  if (level === null || warning === null) return "";
  // From the figures as they are shown, so that they add up.
  const distance = Math.abs(level.toFixed(2) - warning.toFixed(2));
  return `${distance > 0 ? metres(distance) : isOver ? "just" : "at or just"} ${isOver ? "over" : "under"}`;
}

export const describe = (gauge) =>
  `${gauge.name}, km ${gauge.km.toFixed(1)}\n${joined([metres(gauge.level), freeboard(gauge), reporting(gauge)])}`;
export const joined = (parts) => parts.filter(Boolean).join(" · ");

/** The first few, and how many more. */
export function some(names, shown = 6) {
  const more = names.length > shown ? ` and ${count(names.length - shown)} more` : "";
  return names.slice(0, shown).join(", ") + more;
}

/** Leaves the same text alone, so that a selection survives and a screen reader does not repeat itself. */
export function write(place, text) {
  const element = typeof place === "string" ? $(place) : place;
  if (element.textContent !== text) element.textContent = text;
}

export function make(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Gives `parent` a child for each key, and returns them. A key keeps its child, so the focus and a click survive. */
export function arrange(parent, keys, create) {
  const [old, focused] = [new Map([...parent.children].map((child) => [child.key, child])), document.activeElement];
  const children = keys.map((key) => old.get(key) ?? Object.assign(create(key), { key }));
  children.forEach((child, at) => {
    if (parent.children[at] !== child) parent.insertBefore(child, parent.children[at]);
  });
  while (parent.children.length > children.length) parent.lastChild.remove();
  if (focused !== document.activeElement) (focused.isConnected ? focused : parent.querySelector("button"))?.focus({ preventScroll: true });
  return children;
}

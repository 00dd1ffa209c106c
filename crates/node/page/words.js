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

const format = (options) => new Intl.DateTimeFormat("en-GB", options).format;
const HOURS = { hour: "2-digit", minute: "2-digit" };
export const [hourOf, dayOf] = [format(HOURS), format({ weekday: "short", day: "numeric" })];
export const momentOf = format({ weekday: "short", day: "numeric", month: "short", ...HOURS, second: "2-digit", timeZoneName: "short" });
const dateOf = format({ day: "numeric", month: "short", ...HOURS });

/** A time in the viewer's own zone, with its date unless that is today's. */
export function clock(ms, now) {
  if (!Number.isFinite(ms) || Math.abs(ms) > 1e15) return "an unknown time";
  return new Date(ms).toDateString() === new Date(now).toDateString() ? hourOf(ms) : dateOf(ms);
}

/** A statement. The officer's own words have an element to themselves, so that they cannot pass for ours. */
export function said({ officer, what, words, time_ms: ms }, { sensors, now }) {
  return [make("time", {}, clock(ms, now)), " ", make("b", {}, sensors[officer]?.name ?? "An officer"), ` ${what}${words ? ": " : ""}`, words && make("q", {}, words)];
}

/** How a gauge is reporting. */
export function reporting({ state, age, heardMs, owed = [] }) {
  if (state === "revoked") return "key revoked";
  if (state === "unheard") return "has never reported";
  const when = Math.abs(age) < 10_000 ? "just now" : ago(age);
  if (state === "unseen") return `last saved ${when}`;
  if (state === "on_time") return when;
  const others = owed.length > 0 && owed.join() !== "level";
  const since = state === "silent" && age > 0 && !others ? ` at ${clock(heardMs, heardMs + age)}` : "";
  return `${state}, ${when}${since}${others ? `, owes ${owed.join(" and ")}` : ""}`;
}

/** Why a gauge is not to be believed, if it is not. */
export const distrust = ({ suspension, isLiar }) =>
  joined([suspension && `suspended until ${clock(suspension.untilMs, suspension.seenMs)}`, isLiar && "caught lying"]);

/** How far a gauge is from its warning level, if it has one. */
export function freeboard({ level, warning, isOver, state }) {
  if (level === null || warning === null || state === "revoked") return "";
  // From the figures as they are shown, so that they add up.
  const distance = Math.abs(level.toFixed(2) - warning.toFixed(2));
  return `${distance > 0 ? metres(distance) : isOver ? "just" : "at or just"} ${isOver ? "over" : "under"}`;
}

export const describe = (gauge) =>
  `${gauge.name}, km ${gauge.km.toFixed(1)}\n${joined([metres(gauge.level), freeboard(gauge), reporting(gauge), distrust(gauge)])}`;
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

/** How long a list keeps still after the viewer's last move in it. */
const STILL_MS = 8000;

/** Returns a function that tells whether the viewer is about to choose something in this element, so that nothing may move. */
export function aimedAt(element) {
  let until = 0;
  for (const name of ["pointermove", "pointerdown", "keydown", "wheel"]) {
    element.addEventListener(name, () => (until = performance.now() + STILL_MS), { passive: true });
  }
  // A finger leaves after each touch.
  element.addEventListener("pointerleave", ({ pointerType }) => pointerType === "mouse" && (until = 0));
  return () => performance.now() < until;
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

/** Goes to another node's page. The demo has its own way there. */
export function visit({ id, url }) {
  if (dispatchEvent(new CustomEvent("visit-node", { detail: id, cancelable: true })) && /^https?:/.test(url)) location.assign(url);
}

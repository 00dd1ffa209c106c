// The last day, for the officer who takes over: its alerts and who answered them, gauges out of use, and all that was said.

import { download, downloadReceipt } from "./fetch.js";
import { $, arrange, clock, count, duration, joined, make, said, write } from "./words.js";

/** So much of the river is charted before an alert and after it. */
const AROUND_MS = 1_800_000;

export function shift(view, reveal) {
  const note = () => make("p", { className: "note" });
  const nameOf = (id) => view.sensors[id]?.name ?? `gauge ${id}`;
  const receipt = (index) => make("button", { onclick: () => downloadReceipt(index, "#shift-saving"), ariaLabel: `Receipt of entry ${index}` }, "Receipt");
  const chartOf = (id, span) => make("button", { onclick: () => reveal(view.sensors[id], span?.()) }, nameOf(id));
  const more = (place, all, shown, none) => write(place, all === 0 ? none : all > shown ? `The CSV has ${count(all - shown)} more.` : "");
  $("#shift-csv").addEventListener("click", () => download("page/shift.csv", "shift.csv", "#shift-saving"));

  function alertRow({ rule, gauge, index }) {
    const headline = view.river?.rules.find(({ name }) => name === rule)?.headline;
    const row = make("li", {}, make("h3", {}, headline ?? rule), make("p"), make("ul"), make("div"));
    const around = () => {
      const { began_ms: began, ended_ms: ended } = row.alert;
      const untilMs = ended && ended + AROUND_MS < view.now ? ended + AROUND_MS : null;
      return { seconds: Math.ceil(((untilMs ?? view.now) - (began ?? view.now) + AROUND_MS) / 1000), untilMs };
    };
    row.lastChild.append(gauge === null ? "" : chartOf(gauge, around), index === null ? "" : receipt(index));
    return row;
  }

  function showAlerts({ alerts, responses, alert_count: all, since_ms: since }) {
    const byKey = new Map(alerts.map((it) => [JSON.stringify([it.rule, it.gauge, it.index, it.began_ms]), it]));
    for (const row of arrange($("#past-alerts"), [...byKey.keys()], (key) => alertRow(byKey.get(key)))) {
      row.alert = byKey.get(row.key);
      const { alert, children: [, when, answers] } = row;
      const { began_ms: began, ended_ms: ended } = alert;
      const end = alert.is_standing ? "no all-clear yet" : `${alert.is_renewed ? "raised again" : "ended"} ${clock(ended, view.now)}`;
      const lasted = began && ended && !alert.is_rough && `after ${duration(ended - began)}`;
      row.dataset.tone = alert.is_standing ? "bad" : "";
      write(when, joined([`Began ${alert.is_rough ? "by " : ""}${clock(began, view.now)}`, end, lasted, view.hasOfficers && !alert.is_acknowledged && "not acknowledged"]));
      arrange(answers, alert.responses, (index) => make("li", { className: "words" }, ...said(responses[index], view)));
    }
    write("#shift-since", `since ${clock(since, view.now)}`);
    more("#past-alerts-note", all, alerts.length, view.river?.rules.length === 0 ? "This node has no rules." : "This node's rules have raised none.");
  }

  function showStatements({ said: shown, said_count: all }) {
    const byIndex = new Map(shown.map((it) => [it.index, it]));
    arrange($("#statements"), [...byIndex.keys()], (index) => {
      const { alert, gauge } = byIndex.get(index);
      const about = make("p", { className: "note" }, joined([alert?.rule, gauge !== null && nameOf(gauge), `index ${index}`]));
      return make("li", {}, make("p", { className: "words" }, ...said(byIndex.get(index), view)), about);
    });
    more("#statements-note", all, shown.length, view.hasOfficers ? "No officer has said anything in the last day." : "This valley has no officers.");
  }

  function showSuspensions() {
    const gauges = view.gauges.filter((gauge) => gauge.suspension);
    const row = (gauge) => make("li", {}, chartOf(gauge.id), note(), make("q", { className: "words" }));
    for (const { key: { suspension }, children: [, until, reason] } of arrange($("#suspensions"), gauges, row)) {
      write(until, `Until ${clock(suspension.untilMs, view.now)}, by ${suspension.officer}`);
      write(reason, suspension.reason);
    }
    write("#suspensions-note", gauges.length ? "Every rule has a suspended gauge in doubt." : view.river ? "None." : "");
  }

  return () => {
    if ($("#shift-view").hidden) return;
    const isOld = view.isRiverOld || view.hasShiftFailed;
    write("#shift-fault", joined([isOld && "This view is not current", view.river?.fault, !view.shift && !isOld && "Reading the log…"]));
    showSuspensions();
    if (!view.shift) return;
    showAlerts(view.shift);
    showStatements(view.shift);
  };
}

// The demo's controls, added to the operators' page. A real node serves neither this file nor /orders.

const CONTROLS = [
  ["kill", "Kill a node"],
  ["cut", "Cut the valley"],
  ["lie", "Add a liar"],
  ["snipe", "Set the sniper loose"],
  ["tamper", "Tamper with a gauge"],
  ["revoke", "Revoke a key"],
  ["replace", "Bring in a new node"],
  ["heal", "Heal everything"],
];

const watched = Number(location.pathname.split("/")[2]);
const make = (tag, properties) => Object.assign(document.createElement(tag), properties);
// A new roster reloads the page, and the last words should outlast that.
const said = make("output", { textContent: sessionStorage.said ?? "Do your worst: it may cost time, but never a saved reading." });

async function order(what) {
  try {
    const body = JSON.stringify({ do: what, watched });
    const answer = await fetch("/orders", { method: "POST", headers: { "content-type": "application/json" }, body });
    said.textContent = (await answer.json()).said;
    sessionStorage.said = said.textContent;
  } catch {
    said.textContent = "The demo does not answer. Is it still running?";
  }
}

const bar = make("aside", { id: "controls", ariaLabel: "Demo controls" });
const buttons = CONTROLS.map(([name, textContent]) => make("button", { name, textContent, onclick: () => order(name) }));
bar.append(make("h2", { textContent: "Demo" }), ...buttons, said);
document.body.append(bar);

// Another node's page is to be seen through this server too, or the controls would be left behind.
addEventListener("visit-node", (event) => {
  event.preventDefault();
  location.assign(`/nodes/${event.detail}/`);
});

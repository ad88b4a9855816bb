// The live view: it shows the scene that tallylab sends, and passes the controls on.

import { $, call, copyOf, number, poll, say, showList, showState } from "./common.js";
import { showLegend, showRing } from "./ring.js";

// The share of liars and unreachable peers up to which a listing is promised.
const tolerated = 0.38;

let scene, selected, newest;
let refusal = "";
let presses = 0;

const howMany = (all, test = Boolean) => all.filter(test).length;

async function refresh() {
  const before = presses;
  const answer = await call("scene").catch(() => null);
  if (presses !== before) return; // It may be older than the control's own answer.
  $("main").classList.toggle("outdated", !answer);
  $("main").inert = !answer;
  if (answer) {
    show(answer.body);
  } else {
    showState("bad", "Stopped", [["bad", "The demo is not answering.", "If it has ended, start another with: bin/tallylab demo --stay"]]);
  }
}

async function press(button, control) {
  if (!scene || button.ariaDisabled === "true") return;
  presses++;
  const answer = await call(control, "POST").catch(() => null);
  presses++;
  refusal = answer?.code === 200 ? "" : `That did not work: ${answer?.body.error ?? "no answer came"}.`;
  show(refusal ? scene : answer.body);
}

function show(latest) {
  scene = latest;
  // A new message comes to the front by itself.
  if (newest !== scene.messages.at(-1)?.name) selected = newest = scene.messages.at(-1)?.name;
  const message = scene.messages.find((m) => m.name === selected);
  showHealth();
  showControls();
  showRing(scene.peers, message);
  showCentre(message);
  showMessages();
  showEvents();
}

function showHealth() {
  const trouble = ["stale", "down"]
    .map((state) => [howMany(scene.peers, (p) => p.state === state), state])
    .filter(([n]) => n > 0)
    .map((pair) => pair.join(" "));
  showState(trouble.length ? "warn" : "good", trouble.join(", ") || "All current", []);
  say($("identity"), `${scene.peers.length} real nodes on this machine, in epoch ${scene.epoch}`);
  say($("delivered"), `among ${number(scene.delivered)} delivered`);
}

const isCut = () => scene?.peers.some((p) => p.cut);

function showControls() {
  const liars = howMany(scene.peers, (p) => p.lying);
  $("campaign").ariaDisabled = scene.messages.some((m) => m.kind === "Campaign" && m.spreading);
  $("lie").ariaDisabled = liars > 0;
  say($("lie"), liars ? `${liars} are lying` : "Turn a third into liars");
  say($("cut"), isCut() ? "Heal the network" : "Cut the network");

  const lost = howMany(scene.peers, (p) => p.lying || p.cut || p.state === "down") / scene.peers.length;
  const caveat = `${number(100 * lost)}% are lying or out of reach, past the ${number(100 * tolerated)}% up to which a listing is promised. ` +
    "Campaigns may have to wait for the heal. Newsletters stay safe.";
  say($("caveat"), refusal || (lost > tolerated ? caveat : ""));
}

function showCentre(message) {
  if (!message) return;
  const honest = message.listed.filter((_, id) => !scene.peers[id].lying);
  say($("centre-name"), message.name);
  say($("centre-figure"), `${howMany(honest)} of ${honest.length}`);
  say($("centre-note"), honest.length < scene.peers.length ? "honest relays flag it" : "relays flag it");
}

// verdict returns a tone, a word and a detail.
function verdict(m) {
  const reached = `Reached ${howMany(m.held)}`;
  const flagging = m.listed.some((listed, id) => listed && !scene.peers[id].lying);
  if (!scene.peers.some((p) => p.state === "current" && !p.lying)) return ["warn", "No verdict", `${reached}. Stale relays do not guess.`];
  if (!flagging && m.flagged_after) return ["", "Expired", "The list keeps an item for only a few epochs."];
  if (!flagging && m.reported) return ["", "Only reported", `${reached}, claimed by ${m.count}; a flag takes ${scene.threshold}.`];
  if (!flagging) return ["", "Not listed", `${reached}; a flag takes ${scene.threshold}.`];
  const speed = m.flagged_after ? ` Flagged in ${number(m.flagged_after, 1)} s.` : "";
  if (!m.count) return ["good", "Flagged", `${reached}.${speed}`]; // There is no count until the lease ends.
  return ["good", "Flagged", `${reached}, counted as ${m.count}${m.spreading ? " so far" : ""}.${speed}`];
}

function showMessages() {
  showList($("messages"), scene.messages.toReversed(), {
    key: (m) => m.name,
    make(m) {
      const button = copyOf("message");
      say(button.querySelector("b"), m.name);
      button.title = m.fingerprint;
      button.addEventListener("click", () => {
        selected = m.name;
        show(scene);
      });
      return button;
    },
    update(button, m) {
      const [tone, word, detail] = verdict(m);
      button.ariaPressed = m.name === selected;
      button.querySelector(".pill").className = `pill ${tone}`;
      say(button.querySelector(".pill"), word);
      say(button.querySelector(".detail"), detail);
    },
  });
}

function showEvents() {
  showList($("events"), scene.events.toReversed(), {
    key: (event) => event.seconds + event.text,
    make({ seconds, text }) {
      const entry = copyOf("event");
      say(entry.firstElementChild, `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`);
      say(entry.lastElementChild, text);
      return entry;
    },
  });
}

for (const control of ["campaign", "newsletter", "lie"]) {
  $(control).addEventListener("click", () => press($(control), control));
}
$("cut").addEventListener("click", () => press($("cut"), isCut() ? "heal" : "cut"));
showLegend();
poll(250, refresh);

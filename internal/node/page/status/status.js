// The node's standing. The other parts of the page follow from it.

import { $, call, duration, number, plural, poll, say, showList, showState } from "./common.js";
import { refreshItems } from "./items.js";
import { refreshLoad } from "./load.js";
import { refreshMail } from "./mail.js";
import { showRequests } from "./requests.js";

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

let lastAnswer;

async function refreshStatus() {
  const answer = await call("v1/status").catch(() => null);
  const status = answer?.body.neighbours && answer.body; // Even a node without an epoch describes itself.
  $("main").classList.toggle("outdated", !status);
  if (!status) return showDown(answer);
  lastAnswer = new Date();
  document.body.classList.toggle("alone", Boolean(status.alone));
  showStanding(status);
  showRequests(status);
  if (status.alone) {
    say($("identity"), "One site, with no network");
    return refreshMail(status);
  }
  showTiles(status);
  showNeighbours(status);
  showFacts(status);
  await Promise.all([refreshMail(status), refreshItems(status)]);
}

function showDown(answer) {
  const since = lastAnswer ? `What is below dates from ${lastAnswer.toLocaleTimeString()}.` : "";
  if (answer) {
    showState("bad", "Refused", [["bad", "The node refuses this page.", `It says: ${answer.body.error}. ${since}`]]);
  } else {
    showState("bad", "Down", [["bad", "The node is not answering.", `${since} This page keeps trying.`]]);
  }
  document.title = `${$("state").textContent} · Tallyfold`;
}

function showStanding(s) {
  const notices = [];
  let [tone, word] = ["good", s.alone ? "Alone" : "Current"];
  if (s.epoch === 0) {
    [tone, word] = ["warn", "Starting"];
    notices.push(["warn", "The node has no epoch yet.", "It gives no verdicts until most neighbours have answered and a new update has come."]);
  } else if (s.stale) {
    [tone, word] = ["warn", "Stale"];
    notices.push(["warn", `The node is stale: ${s.why}.`, `It answers “stale” to every lookup rather than guess.`]);
  }
  for (const trouble of [s.cause, ...(s.warnings ?? [])]) {
    if (trouble && trouble.topic !== "disk") notices.push(["warn", sentence(trouble.found), sentence(trouble.fix)]);
  }
  if (s.disk_error) {
    [tone, word] = ["bad", "Disk failed"];
    notices.push(["bad", "The disk has failed.", `The node takes no observations (${s.disk_error}). Free some space and restart it.`]);
  }
  if (s.log_damaged) {
    notices.push(["warn", "The log was found damaged.", "The node carries on with what it could read. Check the disk."]);
  }
  showState(tone, word, notices);
  document.title = s.alone ? `${word} · Tallyfold` : `${word} · ${s.follower ? "Follower" : `Peer ${s.peer}`} · Tallyfold`;
}

function showTiles(s) {
  const tile = (id, figure, note, troubled) => {
    say($(id), figure);
    say($(`${id}-note`), note);
    $(id).classList.toggle("warn", Boolean(troubled));
  };
  const age = s.list_age_s < 10 ? `${number(s.list_age_s, 1)} s` : duration(s.list_age_s);
  tile("epoch", s.epoch ? number(s.epoch) : "–", `a new one every ${duration(s.epoch_s)}`);
  tile("freshness", s.epoch ? age : "–", "since the list's newest update", s.stale);
  tile("heard", `${s.heard} of ${s.heard + (s.silent?.length ?? 0)}`, `answering; ${s.links}\u00a0connected`, s.heard < s.silent?.length);
  tile("saved", number(s.counters.reports_saved ?? 0), `since the start, ${number(s.pending_reports)} pending`);
}

function showNeighbours(s) {
  const silent = new Set(s.silent);
  say($("silent"), silent.size ? `${silent.size} silent (dashed)` : "all answering");
  $("neighbours").style.setProperty("--digits", String(Math.max(10, ...s.neighbours)).length);
  showList($("neighbours"), s.neighbours.toSorted((a, b) => a - b), {
    key: String,
    make: () => document.createElement("li"),
    update(chip, id) {
      say(chip, id);
      chip.className = silent.has(id) ? "silent" : "answering";
      chip.title = chip.ariaLabel = `Peer ${id}, ${chip.className}`;
    },
  });
}

function showFacts(s) {
  say($("identity"), `${s.follower ? "Follower of" : `Peer ${s.peer} in`} a network of ${number(s.peers)}`);
  say($("network"), s.network.slice(0, 16));
  $("network").title = s.network;
  say($("roster"), `version ${s.roster_version}`);
  const spoken = (s.protocols ?? []).map((group) => `${plural(group.neighbours.length, "neighbour")} on ${group.version}`);
  say($("protocol"), [`up to ${s.protocol}`, ...spoken].join("; "));
  say($("followers"), number(s.followers));
  say($("threshold"), plural(s.threshold, "holder"));
  say($("held"), plural(s.held, "item"));
  say($("tallied"), plural(s.tallied_reports, "report"));
}

poll(2000, refreshStatus);
poll(5000, refreshLoad);

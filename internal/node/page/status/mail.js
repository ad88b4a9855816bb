// This relay's own mail. Senders and subjects are strangers' text, and enter the page only through say.

import { $, call, copyOf, number, say, showList } from "./common.js";

const firstRows = 8;
const mostRows = 1000;

let rows = firstRows;
let checked = 0;
// shownAs names the search that is shown. One over a whole week takes a while, so it is repeated only if its answer may differ.
let shownAs;
let version = "";

export async function refreshMail(status) {
  const count = (name) => status.counters[`mail_${name}`] ?? 0;
  say($("mail-checked"), number(count("checked")));
  say($("mail-checked-note"), `${number(count("stale"))} while stale, ${number(count("uncounted"))} without keys`);
  say($("mail-marked"), number(count("marked")));
  say($("mail-marked-note"), `and ${number(count("hinted"))} hinted at; ${number(count("scored_locally"))} in all by this site's own evidence`);
  say($("mail-exempt"), number(count("exempt")));
  say($("mail-exempt-note"), `${number(count("known"))} from known senders, ${number(count("exempt") - count("known"))} allowed`);
  checked = count("checked");
  version = [checked > 0, count("marked"), count("hinted"), Math.floor(Date.now() / 30_000)].join();
  if (status.epoch) await search();
}

export function searchMail(words) {
  $("mail-search").hidden = false;
  $("mail-query").value = words;
  $("mail-query").focus();
  return search();
}

const wanted = () => `v1/mail/scored?${new URLSearchParams({ q: $("mail-query").value.trim(), limit: rows })}`;

async function search() {
  const [path, asOf] = [wanted(), version];
  if (shownAs === path + asOf) return;
  const answer = await call(path).catch(() => null);
  if (path !== wanted()) return; // More has been typed.
  if (answer?.code === 403) return say($("no-marks"), "Senders and subjects are shown only on the node's own machine, to root and the group tallyfold.");
  if (answer?.code !== 200) return say($("no-marks"), `The search has failed: ${answer?.body.error ?? "the node is not answering"}.`);
  shownAs = path + asOf;
  showMarks(answer.body);
}

function whyNone() {
  if ($("mail-query").value.trim()) return "No scored mail of the last week matches.";
  return checked ? "Nothing has had a score in the last week." : "No mail has come through the milter yet.";
}

function showMarks({ marks, more }) {
  $("mail-search").hidden &&= marks.length === 0;
  $("marks-table").hidden = marks.length === 0;
  $("more-marks").hidden = !more || rows === mostRows;
  say($("no-marks"), marks.length ? "" : whyNone());
  showList($("marks"), marks, {
    key: (mark) => `${mark.number} ${mark.at} ${mark.queue_id}`, // A restarted node numbers them anew.
    make: makeRow,
    update(row, mark) {
      const button = row.querySelector("button");
      say(button, mark.allowed ? "Allowed" : "Allow sender");
      button.ariaDisabled = String(mark.allowed);
    },
  });
}

function makeRow(mark) {
  const row = copyOf("mark");
  say(row.querySelector("time"), new Date(mark.at).toLocaleString("en", { weekday: "short", hour: "2-digit", minute: "2-digit", hour12: false }));
  say(row.querySelector(".from"), mark.from || "(no single sender)");
  say(row.querySelector(".signed"), mark.aligned ? "signed by its domain" : "unsigned: anybody can use this address");
  say(row.querySelector(".subject"), mark.subject || "(no subject)");
  say(row.querySelector(".why"), `${mark.status}, score ${mark.score}. ${mark.why}`);
  say(row.querySelector(".to"), describeRecipients(mark.recipients ?? []));
  say(row.querySelector(".ids"), [mark.server, mark.queue_id, `key ${mark.fingerprint.slice(0, 12)}`].filter(Boolean).join(" · "));
  const button = row.querySelector("button");
  button.hidden = !mark.entry;
  button.title = `Add “${mark.entry}” to allow.txt`;
  button.addEventListener("click", () => button.ariaDisabled !== "true" && allow(mark.entry));
  return row;
}

function describeRecipients([first, ...others]) {
  if (!first) return "";
  return others.length ? `to ${first} and ${number(others.length)} more` : `to ${first}`;
}

async function allow(entry) {
  const answer = await call("v1/mail/allow", "POST", { entry }).catch(() => null);
  if (answer?.code !== 200) {
    return say($("allow-result"), `Not allowed: ${answer?.body.error ?? "the node is not answering"}.`);
  }
  say($("allow-result"), `Added “${entry}” to allow.txt. To undo that, delete the line.`);
  shownAs = undefined;
  await search();
}

$("mail-query").addEventListener("input", () => {
  rows = firstRows;
  search();
});

$("more-marks").addEventListener("click", () => {
  rows = Math.min(rows * 5, mostRows);
  search();
});

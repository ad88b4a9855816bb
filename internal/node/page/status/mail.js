// This relay's own mail. Senders and subjects are strangers' text, and enter the page only through say.

import { $, call, copyOf, duration, number, plural, say, showList } from "./common.js";

const firstRows = 8;

let marks = [];
let showAll = false;

export async function refreshMail(status) {
  const count = (name) => status.counters[`mail_${name}`] ?? 0;
  say($("mail-checked"), number(count("checked")));
  say($("mail-checked-note"), `${number(count("stale"))} while stale, ${number(count("uncounted"))} without keys`);
  say($("mail-marked"), number(count("marked")));
  say($("mail-marked-note"), `${number(count("remembered"))} by a remembered listing`);
  say($("mail-exempt"), number(count("exempt")));
  say($("mail-exempt-note"), `${number(count("known"))} from known senders, ${number(count("exempt") - count("known"))} allowed`);
  if (!status.epoch) return;

  const answer = await call("v1/mail/marks").catch(() => null);
  if (answer?.code === 403) {
    say($("no-marks"), "Senders and subjects are shown only on the node's own machine.");
  } else if (answer?.code === 200) {
    marks = answer.body.marks;
    say($("no-marks"), marks.length ? "" : nothingMarked(count("checked")));
    showMarks();
  }
}

const nothingMarked = (checked) => (checked ? "Nothing has been marked." : "No mail has come through the milter yet.");

function showMarks() {
  $("marks-table").hidden = marks.length === 0;
  $("more-marks").hidden = showAll || marks.length <= firstRows;
  showList($("marks"), showAll ? marks : marks.slice(0, firstRows), {
    key: (mark) => `${mark.number} ${mark.at}`, // A restarted node numbers them anew.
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
  say(row.querySelector(".why"), reasonFor(mark));
  const button = row.querySelector("button");
  button.hidden = !mark.entry;
  button.title = `Add “${mark.entry}” to allow.txt`;
  button.addEventListener("click", () => button.ariaDisabled !== "true" && allow(mark.entry));
  return row;
}

function reasonFor({ status, scheme, count, age_s, fingerprint }) {
  const key = `${scheme} ${fingerprint.slice(0, 12)}`;
  if (status === "spam") return `Called spam ${count ? `by ${plural(count, "relay")}` : `${duration(age_s ?? 0)} ago`} (${key})`;
  if (status === "remembered") return `Remembered: listed ${duration(age_s ?? 0)} ago (${key})`;
  if (status === "reported") return `Only reported, ${count ? `by ${plural(count, "relay")}` : `${duration(age_s ?? 0)} ago`} (${key})`;
  return `Listed: ${plural(count, "relay")} have had it (${key})`;
}

async function allow(entry) {
  const answer = await call("v1/mail/allow", "POST", { entry }).catch(() => null);
  if (answer?.code !== 200) {
    return say($("allow-result"), `Not allowed: ${answer?.body.error ?? "the node is not answering"}.`);
  }
  say($("allow-result"), `Added “${entry}” to allow.txt. To undo that, delete the line.`);
  marks = answer.body.marks;
  showMarks();
}

$("more-marks").addEventListener("click", () => {
  showAll = true;
  showMarks();
});

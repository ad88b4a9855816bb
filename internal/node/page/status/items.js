// The popular list. The node searches and sorts it, so its size costs the page nothing.

import { $, call, copyOf, number, plural, say, showList } from "./common.js";

const firstRows = 12;
const maxRows = 500; // The API's limit.
const typingMs = 150;

const evidence = {
  stamp: ["Stamped by a trusted gateway", "A gateway that the network's founders trust signed each delivery."],
  claim: ["Only claimed, so advisory", "The holders' word alone. Enough liars can list anything this way, so treat it as advice."],
  crowd: ["Claimed by more than can be lying", "The holders' word alone, but they are over a third of the members."],
  reported: ["Only reported", "Liars alone could have made so many claims, so it scores 1 and refuses no mail."],
};

// A network may have chosen to take any claims for popular.
function evidenceOf(item) {
  if (item.status === "reported") return evidence.reported;
  if (item.scheme === "claim" && 3 * status.popular_claims > status.peers) return evidence.crowd;
  return evidence[item.scheme] ?? [item.scheme, item.scheme];
}

let status, typing, opened;
let limit = firstRows;
let searches = 0;

export async function refreshItems(latest) {
  if (!status) {
    $("scheme").append(...latest.schemes.map((name) => new Option(name)));
    $("scheme").hidden = latest.schemes.length < 2;
  }
  status = latest;
  await search();
}

async function search() {
  const turn = ++searches;
  // An item's full name, as the commands print it, has the scheme in front.
  const q = $("query").value.trim().toLowerCase().replace(/^[a-z]+:/, "");
  if (!/^[0-9a-f]*$/.test(q)) return showItems([], "", "A fingerprint has only the digits 0 to 9 and a to f.");
  if (!status?.epoch) return showItems([], "", "The list comes once the node has an epoch.");

  const scheme = $("scheme").value;
  const answer = await call(`v1/search?${new URLSearchParams({ q, scheme, limit })}`).catch(() => null);
  if (turn !== searches || answer?.code !== 200) return; // The notices say when the node is down.
  const { items, matches, stale } = answer.body;
  const summary = `${number(matches)} ${q || scheme ? "found" : "listed"}` +
    (matches > items.length ? `, the top ${items.length} shown` : "") + (stale ? "; may be out of date" : "");
  const empty = q || scheme ? "No listed item matches." : `Nothing is listed. That takes ${plural(status.threshold, "holder")} of one item.`;
  showItems(items, summary, stale ? `${empty} But the node is stale, so it may not know.` : empty, matches);
}

function showItems(items, summary, ifEmpty, matches = 0) {
  say($("matches"), summary);
  say($("no-items"), items.length ? "" : ifEmpty);
  $("table").hidden = $("below").hidden = items.length === 0;
  $("more").hidden = items.length >= Math.min(matches, maxRows);
  showList($("items"), items, {
    key: (item) => `${item.scheme}:${item.fingerprint}`,
    make(item) {
      const row = copyOf("item");
      say(row.querySelector("button"), item.fingerprint);
      row.querySelector("button").addEventListener("click", () => explain(item));
      return row;
    },
    update(row, item) {
      say(row.querySelector(".count"), number(item.count));
      say(row.querySelector(".reason"), `${evidenceOf(item)[0]}, counted in epoch ${number(item.counted_in)}${item.cleared ? "; cleared" : ""}`);
    },
  });
}

async function explain(item) {
  opened = item;
  const path = (tail) => `v1/items/${item.fingerprint}${tail}?scheme=${item.scheme}`;
  say($("why-item"), item.fingerprint);
  $("why-facts").hidden = $("why-trouble").hidden = true;
  $("why-download").href = path("/certificate");
  $("why").showModal();

  const [certificate, lookup] = await Promise.all([call(path("/certificate")), call(path(""))]).catch(() => []);
  if (opened !== item) return;
  if (certificate?.code === 200) showCertificate(certificate.body);
  const trouble = troubleWith(certificate, lookup);
  say($("why-trouble"), trouble);
  $("why-trouble").hidden = !trouble;
}

function troubleWith(certificate, lookup) {
  if (!certificate) return "The node is not answering.";
  if (certificate.code !== 200) return `There is no certificate: ${certificate.body.error}.`;
  if (lookup.body.stale) return "The node is stale, so for now it gives no verdict on this item.";
  if (lookup.body.cleared) return "The network's operators have cleared this item, so it scores nothing. tallyfold explain says who asked.";
  if (lookup.body.allowed) return "The network lists this item, but this node's allow list overrides that.";
  return "";
}

function showCertificate(certificate) {
  const { count, counted_in, jurors, voters, update } = certificate;
  say($("why-count"), `${plural(count, "holder")} in epoch ${number(counted_in)}. A listing takes ${number(status.threshold)}.`);
  say($("why-evidence"), evidenceOf(certificate)[1]);
  say($("why-jury"), `${voters.length} of the ${jurors} members drawn to sign in epoch ${number(update.epoch)}.`);
  say($("why-signers"), `Peers ${voters.toSorted((a, b) => a - b).join(", ")}`);
  $("why-facts").hidden = false;
}

function searchAnew() {
  limit = firstRows;
  clearTimeout(typing);
  typing = setTimeout(search, typingMs);
}

$("query").addEventListener("input", searchAnew);
$("scheme").addEventListener("change", searchAnew);
$("why-close").addEventListener("click", () => $("why").close());
$("more").addEventListener("click", () => {
  limit = Math.min(4 * limit, maxRows);
  search();
});

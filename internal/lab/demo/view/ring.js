// The picture of the network: relays on a ring, with the cut-off ones drawn apart.

import { $, say, showList, svg } from "./common.js";

const radius = 245;
const apart = 44;
// The lines suggest who can reach whom. Drawing every link would fill the ring.
const strides = [1 / 18, 1 / 9, 1 / 6, 1 / 4];

const round = "M-12,0a12,12 0 1 0 24,0a12,12 0 1 0 -24,0Z";
const diamond = "M0,-14L14,0 0,14 -14,0Z";

function addShapes(mark) {
  mark.append(svg("path", { class: "body" }), svg("circle", { class: "copy", r: 4 }));
  return mark;
}

function dress(mark, traits) {
  mark.setAttribute("class", ["peer", ...traits].join(" "));
  mark.querySelector(".body").setAttribute("d", traits.includes("lying") ? diamond : round);
}

const meanings = { holds: "has the message", flags: "flags it", lying: "lying", stale: "stale", down: "down" };

export function showLegend() {
  for (const [trait, meaning] of Object.entries(meanings)) {
    const [entry, picture, mark] = [document.createElement("li"), svg("svg", { viewBox: "-16 -16 32 32" }), addShapes(svg("g"))];
    dress(mark, [trait]);
    picture.append(mark);
    entry.append(picture, meaning);
    $("legend").append(entry);
  }
}

function place(peers) {
  const angle = (i) => 2 * Math.PI * (i + 0.5) / peers.length;
  const cut = peers.flatMap((peer, i) => (peer.cut ? [i] : []));
  const away = angle((cut[0] + cut.at(-1)) / 2);
  return peers.map((peer, id) => {
    const [dx, dy] = [Math.sin(angle(id)), -Math.cos(angle(id))];
    const [shiftX, shiftY] = peer.cut ? [apart * Math.sin(away), -apart * Math.cos(away)] : [0, 0];
    return { ...peer, id, dx, dy, x: radius * dx + shiftX, y: radius * dy + shiftY };
  });
}

function links(placed) {
  const n = placed.length;
  const steps = new Set(strides.map((stride) => Math.ceil(stride * n)));
  return placed.flatMap((a) => [...steps].map((step) => [a, placed[(a.id + step) % n]]))
    .filter(([a, b]) => a.cut === b.cut && a.state !== "down" && b.state !== "down")
    .map(([a, b]) => `M${a.x.toFixed()},${a.y.toFixed()}L${b.x.toFixed()},${b.y.toFixed()}`);
}

export function showRing(peers, message) {
  const placed = place(peers);
  const scale = Math.min(1.3, 40 / peers.length);
  showList($("links"), links(placed), { key: String, make: (d) => svg("path", { d }) });
  showList($("peers"), placed, {
    key: (peer) => peer.id,
    make(peer) {
      const mark = addShapes(svg("a", { href: peer.page, target: "_blank", rel: "noreferrer" }));
      const label = svg("text", { x: 27 * peer.dx, y: 27 * peer.dy });
      say(label, peer.id);
      mark.append(label, svg("title"));
      return mark;
    },
    update(mark, peer) {
      const role = peer.lying ? "lying" : message?.listed[peer.id] && "flags"; // A liar's verdict is worth nothing.
      const traits = [message?.held[peer.id] && "holds", role, peer.state];
      dress(mark, traits.filter(Boolean));
      mark.style.transform = `translate(${peer.x}px, ${peer.y}px) scale(${scale})`;
      const words = [...traits.map((trait) => meanings[trait]), peer.cut && "cut off"].filter(Boolean);
      say(mark.querySelector("title"), [`Relay ${peer.id}`, ...words].join(", "));
    },
  });
}

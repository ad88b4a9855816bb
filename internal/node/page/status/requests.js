// What other operators ask to clear. Their reasons are strangers' text, and enter the page only through say.

import { $, copyOf, number, say, showList } from "./common.js";
import { searchMail } from "./mail.js";

export function showRequests({ clear_requests: asked, follower }) {
  $("requests").hidden = !asked;
  if (!asked) return;
  say($("requests-note"), `${number(asked.open)} open${asked.open > asked.first.length ? "; “tallyfold clear --list” has all" : ""}`);
  showList($("request-list"), asked.first, {
    key: (request) => request.fingerprint,
    make({ fingerprint }) {
      const row = copyOf("request");
      say(row.querySelector("code"), follower ? fingerprint : `tallyfold clear ${fingerprint}`);
      row.querySelector("button").addEventListener("click", () => searchMail(fingerprint));
      return row;
    },
    update(row, { reason, members, authorities }) {
      say(row.querySelector(".reason"), reason ? `“${reason}”` : "(no reason given)");
      say(row.querySelector(".askers"), `${members} of ${asked.members_needed} members, ${authorities} of ${asked.authorities_needed} authorities`);
    },
  });
}

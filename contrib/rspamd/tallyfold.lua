-- For /etc/rspamd/local.d/. It shows each message to `tallyfold milter --scan`, which reports
-- its keys, and scores the answer. Load it with this line in /etc/rspamd/rspamd.local.lua:
--   dofile("/etc/rspamd/local.d/tallyfold.lua")
--
-- A few liars can list any claim, so no score is enough to refuse mail alone.

local http = require "rspamd_http"
local lua_mime = require "lua_mime"

local SCAN_URL = "http://127.0.0.1:7403/scan"
-- The milter may wait 3 s for the DNS, and 2 s for its node.
local TIMEOUT_SECONDS = 6

-- Set this behind Postfix, and have Postfix show each message to `tallyfold milter` before Rspamd. The milter's header is then
-- scored, and the scan port is not asked. Only so do all valid signatures verify, and the allow list's `recipient` entries apply;
-- how much mail that concerns was not measured. It is off because with no milter ahead a sender could write the header.
-- See journal/bugs/rspamd-broke-signatures.md.
local MILTER_AHEAD = false

-- This reports as spam what Rspamd's other rules would reject. With every spam reported, a network finds a third to two thirds more.
-- It is off because a report lets whoever guesses a message's subject or links learn that this relay had it.
-- Turn it on if you accept that for mail which you reject. See journal/spam-reports.md.
local REPORT_SPAM = false

local RULES = {
  spam = { name = "TALLYFOLD_SPAM", score = 4, description = "Many relays have reported this message as spam" },
  suspect = { name = "TALLYFOLD_SUSPECT", score = 2, description = "Many relays have reported mail like this as spam" },
  popular = { name = "TALLYFOLD_POPULAR", score = 3, description = "Many relays are receiving this message" },
  remembered = { name = "TALLYFOLD_REMEMBERED", score = 2, description = "Many relays received this message in the last days" },
  similar = { name = "TALLYFOLD_SIMILAR", score = 2, description = "Many relays are receiving messages much like this one" },
  related = { name = "TALLYFOLD_RELATED", score = 1, description = "This message shares a trait with mail that many relays are receiving" },
  reported = { name = "TALLYFOLD_REPORTED", score = 1, description = "This message is listed, but on the word of too few operators" },
  known = { name = "TALLYFOLD_KNOWN", score = 0, description = "This relay has long accepted the sender" },
  stale = { name = "TALLYFOLD_STALE", score = 0, description = "The node is out of touch" },
  unavailable = { name = "TALLYFOLD_UNAVAILABLE", score = 0, description = "The milter or its node gave no answer" },
}

-- The recipients are left out. Rspamd silently drops one that it cannot parse, and Postfix still
-- delivers to it, so mail for anybody could pass as being for allowed recipients alone.
local function envelope(task)
  local ip = task:get_from_ip()
  local sender = (task:get_from("smtp") or {})[1]
  return {
    ["Client-IP"] = ip and ip:is_valid() and ip:to_string() or nil,
    ["Queue-Id"] = task:get_queue_id() ~= "undef" and task:get_queue_id() or nil,
    ["Mail-From"] = sender and sender.addr == "" and "<>" or nil, -- Only that of a bounce matters.
  }
end

-- The answer is a line such as "popular; score=3; ...".
local function score(task, answer)
  task:cache_set("tallyfold", answer)
  local rule = RULES[answer:match("^[%a_]+")]
  if rule then
    task:insert_result(rule.name, 1, answer:match("fingerprint=(%x+)"))
  end
end

-- Removing at place 0 removes every such header.
local function record(task, answer)
  lua_mime.modify_headers(task, { remove = { ["X-Tallyfold"] = 0 }, add = { ["X-Tallyfold"] = { order = 1, value = answer } } })
  score(task, answer)
end

local function check(task)
  if task:get_user() then
    return -- What this relay's own users send is not mail that it has received.
  end
  if REPORT_SPAM then
    task:set_flag("pass_all") -- Or our score would have Rspamd skip the rules by which it is reported.
  end
  if MILTER_AHEAD then
    score(task, task:get_header("X-Tallyfold") or "unavailable")
    return
  end
  http.request({
    task = task, url = SCAN_URL, body = task:get_content(), headers = envelope(task), timeout = TIMEOUT_SECONDS,
    callback = function(failure, code, body)
      local answered = not failure and code == 200
      record(task, answered and tostring(body):match("^%C+") or "unavailable")
    end,
  })
end

-- A sender is learnt only from mail that every rule has let in.
local function confirm(task)
  local answer = task:cache_get("tallyfold")
  if not answer or not answer:find("; signer=") then
    return
  end
  local action = task:get_metric_action()
  if MILTER_AHEAD and action == "rewrite subject" then -- That action alone leaves the milter no sign.
    lua_mime.modify_headers(task, { add = { ["X-Rspamd-Action"] = { order = 1, value = action } } })
  elseif not MILTER_AHEAD and action == "no action" then
    local url = SCAN_URL:gsub("scan$", "accepted")
    http.request({ task = task, url = url, body = answer, timeout = TIMEOUT_SECONDS, callback = function() end })
  end
end

-- Our own score is left out, or a listing would keep itself alive.
local function report(task)
  local scores = task:get_metric_score()
  local total, limit = scores[1], scores[2]
  for _, symbol in ipairs(task:get_symbols_all() or {}) do
    total = total - (symbol.name:find("^TALLYFOLD_") and symbol.score or 0)
  end
  local status = (task:cache_get("tallyfold") or ""):match("^%a*")
  local wanted = task:get_user() or status == "known" or status == "allowed"
  if not wanted and task:get_metric_action() == "reject" and total >= limit then
    local url, headers = SCAN_URL:gsub("scan$", "spam"), envelope(task)
    headers["Client-IP"] = headers["Client-IP"] or "unknown" -- So the port believes no X-Tallyfold of the sender's.
    -- With no task, the message does not wait for the answer.
    http.request({
      config = rspamd_config, ev_base = task:get_ev_base(), resolver = task:get_resolver(),
      url = url, body = tostring(task:get_content()), headers = headers, timeout = TIMEOUT_SECONDS, callback = function() end,
    })
  end
end

if REPORT_SPAM then
  rspamd_config:register_symbol({ name = "TALLYFOLD_REPORT", type = "idempotent", callback = report })
end
rspamd_config:register_symbol({ name = "TALLYFOLD_CONFIRM", type = "idempotent", callback = confirm })
-- Rspamd skips what is left once a message is sure to be refused, and the worst spam would never be counted.
-- So this comes just after the settings, which can turn it off.
local parent = rspamd_config:register_symbol({
  name = "TALLYFOLD_CHECK", type = "prefilter", priority = 9, flags = "fine,ignore_passthrough", callback = check,
})
for _, rule in pairs(RULES) do
  rspamd_config:register_symbol({
    name = rule.name, type = "virtual", parent = parent,
    group = "tallyfold", score = rule.score, description = rule.description,
  })
end

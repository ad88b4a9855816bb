-- For /etc/rspamd/local.d/. It defines the selector that rbl.conf asks the node about.
--
-- The selector is a message's Pyzor digest, so that relays with Rspamd and relays
-- with SpamAssassin count together. A message with too little text has none.

local hash = require "rspamd_cryptobox_hash"
local selectors = require "lua_selectors"
local util = require "rspamd_util"

-- Pyzor's rules: what it takes for an identifier, a line worth hashing, and a short message.
local LONG_WORD_CHARS, MIN_LINE_CHARS, FEW_LINES = 10, 8, 4
-- Ours: with less than this, the text may be only what phones add to an empty message.
local MIN_HASHED_BYTES = 64
local MAX_PART_BYTES = 1024 * 1024

local function chars(text)
  return select(2, text:gsub("[^\128-\191]", ""))
end

-- Drops spaces, and what differs from one copy to the next: long words, addresses and links.
local function squeeze(line)
  local kept = {}
  for word in line:gsub("\194\160", " "):gmatch("%S+") do
    if chars(word) < LONG_WORD_CHARS and not word:find(".@.") then
      kept[#kept + 1] = word:gsub("%a+:.+", "")
    end
  end
  return table.concat(kept)
end

-- The letters around the entity keep the parser from trimming a space.
local function unescape(entity)
  return tostring(util.parse_html("a" .. entity .. "a")):sub(2, -2)
end

-- Returns a page's pieces of text, trimmed and joined by spaces. It reads each byte once.
local function without_markup(page)
  local pieces, at, lower = {}, 1, page:lower()
  while at <= #page do
    local open = page:find("<[%a/!?]", at) or #page + 1
    local text = page:sub(at, open - 1):gsub("&#?%w+;", unescape):gsub("\194\160", " ")
    local first = text:find("%S")
    pieces[#pieces + 1] = first and text:match(".*%S", first)
    local name = lower:match("^<(%a+)", open)
    if name == "style" or name == "script" then
      open = lower:find("</" .. name, open, true) or #page
    end
    local _, close = page:find(page:sub(open, open + 3) == "<!--" and "-->" or ">", open, true)
    at = (close or #page) + 1
  end
  return table.concat(pieces, " ")
end

local function text_of(part)
  local text = part:get_text()
  local content = text and (text:get_content("raw_utf") or text:get_content("raw_parsed"))
  content = tostring(content or part:get_raw_content() or ""):sub(1, MAX_PART_BYTES)
  return text and text:is_html() and without_markup(content) or content
end

local function lines_of(task)
  local lines = {}
  for _, part in ipairs(task:get_parts()) do
    if not part:is_multipart() and not part:is_message() then
      for line in text_of(part):gmatch("[^\r\n]+") do
        line = squeeze(line)
        lines[#lines + 1] = chars(line) >= MIN_LINE_CHARS and line or nil
      end
    end
  end
  return lines
end

-- Of a longer message Pyzor takes three lines from a fifth of the way in, and three from three fifths.
local function sample(lines)
  if #lines <= FEW_LINES then
    return table.concat(lines)
  end
  local function three(fifths)
    local before = math.floor(#lines * fifths / 5)
    return table.concat(lines, "", before + 1, math.min(before + 3, #lines))
  end
  return three(1) .. three(3)
end

local function digest_of(task)
  local hashed = sample(lines_of(task))
  return #hashed >= MIN_HASHED_BYTES and hash.create_specific("sha1", hashed) or nil
end

selectors.register_extractor(rspamd_config, "tallyfold_digest", {
  description = "The message's Pyzor digest, unless it is nearly empty",
  get_value = function(task)
    local digest = digest_of(task)
    if digest then
      return digest:hex(), "string"
    end
  end,
})

selectors.register_extractor(rspamd_config, "tallyfold_exported", {
  description = "Both entries that `tallyfold export` may write for that digest",
  get_value = function(task)
    local digest = digest_of(task)
    if digest then
      return { digest:hex(), hash.create_specific("sha256", "\2" .. digest:bin()):hex():sub(1, 16) }, "string_list"
    end
  end,
})

-- Rspamd skips the lists once a message has the score to be refused, and the worst spam would never be counted.
-- This symbol is never skipped for that, and nor is what it depends on.
rspamd_config:register_symbol({ name = "TALLYFOLD_ALWAYS", type = "callback", flags = "fine", callback = function() end })
rspamd_config:register_dependency("TALLYFOLD_ALWAYS", "TALLYFOLD_BULK")

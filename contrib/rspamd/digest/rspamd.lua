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

-- Gives all that Python takes for a line's end, or else for a space, its ASCII form.
local function with_plain_spaces(text)
  for _, ending in ipairs({ "[\11\12\28-\30]", "\194\133", "\226\128[\168\169]" }) do
    text = text:gsub(ending, "\n")
  end
  for _, space in ipairs({ "\31", "\194\160", "\225\154\128", "\226\128[\128-\138\175]", "\226\129\159", "\227\128\128" }) do
    text = text:gsub(space, " ")
  end
  return text
end

-- Drops spaces, and what differs from one copy to the next: long words, addresses and links.
local function squeeze(line)
  local kept = {}
  for word in line:gmatch("%S+") do
    if chars(word) < LONG_WORD_CHARS and not word:find(".@.") then
      kept[#kept + 1] = word:gsub("%a+:.+", "")
    end
  end
  return table.concat(kept)
end

-- HTML reads the numbers from 128 to 159 as Windows-1252 does.
local FROM_128 = {
  8364, 129, 8218, 402, 8222, 8230, 8224, 8225, 710, 8240, 352, 8249, 338, 141, 381, 143,
  144, 8216, 8217, 8220, 8221, 8226, 8211, 8212, 732, 8482, 353, 8250, 339, 157, 382, 376,
}
-- Rspamd's parser changes or drops these.
local NAMED = { shy = 173, ensp = 8194, emsp = 8195, thinsp = 8201, zwnj = 8204, zwj = 8205, lrm = 8206, rlm = 8207 }

local function in_utf8(code)
  if code < 128 then
    return string.char(code)
  end
  local tail, room = "", 64
  while code >= room do
    tail, code, room = string.char(128 + code % 64) .. tail, math.floor(code / 64), room / 2
  end
  return string.char(256 - 2 * room + code) .. tail
end

-- The letters around the entity keep the parser from trimming a space.
local function unescape(entity)
  local code = NAMED[entity:sub(2, -2)] or tonumber(entity:match("^&#(%d+);?$") or entity:lower():gsub("^&#(x%x+);?$", "0%1"), nil)
  if code and code < 0x110000 then
    return in_utf8(FROM_128[code - 127] or code)
  elseif entity:sub(-1) ~= ";" and not entity:find("^&nbsp$") and not entity:find("^&amp$") then
    return entity
  end
  return tostring(util.parse_html("a" .. entity:gsub(";?$", ";", 1) .. "a")):sub(2, -2)
end

-- Returns the place of the ">" that ends a tag, and is in none of its quoted values.
local function tag_end(page, at)
  while true do
    at = page:find("[=>]", at)
    if not at or page:sub(at, at) == ">" then
      return at or #page
    end
    local _, first, quote = page:find("^%s*([\"'])", at + 1)
    at = (quote and page:find(quote, first + 1, true) or at) + 1
  end
end

-- Returns a page's pieces of text, trimmed and joined by spaces. It reads each byte once.
local function without_markup(page)
  local pieces, at, lower = {}, 1, page:lower()
  while at <= #page do
    local open = page:find("<[%a/!?]", at) or #page + 1
    local text = with_plain_spaces((page:sub(at, open - 1):gsub("&#?%w+;?", unescape)))
    local first = text:find("%S")
    pieces[#pieces + 1] = first and text:match(".*%S", first)
    local name = lower:match("^<(%a+)", open)
    if name == "style" or name == "script" then
      open = lower:find("</" .. name, open, true) or #page
    end
    local close = name and tag_end(page, open) or select(2, page:find(page:sub(open, open + 3) == "<!--" and "-->" or ">", open, true))
    at = (close or #page) + 1
  end
  return table.concat(pieces, " ")
end

local function text_of(part)
  local text = part:get_text()
  local charset = ((select(3, part:get_type_full()) or {}).charset or "ascii"):lower()
  local ascii = text and charset:find("ascii") -- Rspamd would guess what the other bytes are, and Pyzor drops them.
  local content = text and (not ascii and text:get_content("raw_utf") or text:get_content("raw_parsed"))
  content = tostring(content or part:get_raw_content() or ""):sub(1, MAX_PART_BYTES)
  content = ascii and content:gsub("[\128-\255]", "") or content
  return text and text:is_html() and without_markup(content) or content
end

local function lines_of(task)
  local lines = {}
  for _, part in ipairs(task:get_parts()) do
    if not part:is_multipart() and not part:is_message() then
      for line in with_plain_spaces(text_of(part)):gmatch("[^\r\n]+") do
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

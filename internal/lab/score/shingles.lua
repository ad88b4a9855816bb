-- Writes Rspamd's fuzzy hashes of the text parts of each of the files 0, 1, ... See method.go.
local rspamd_task = require "rspamd_task"
local rspamd_url = require "rspamd_url"
local rspamd_util = require "rspamd_util"
local ucl = require "ucl"

-- The least that Rspamd's fuzzy_check can be set to make shingles of, and its default for an exact digest.
local least_words, least_bytes = 32, 256

assert(rspamd_config:load_ucl(rspamd_paths.CONFDIR .. "/rspamd.conf"))
assert(rspamd_config:parse_rcl({ "logging", "worker" }))
rspamd_url.init(rspamd_config:get_tld_path())
rspamd_config:init_subsystem("langdet")

local function key_of(part, pool)
  local long = part:get_words_count() >= least_words
  if not long and #(part:get_content_oneline() or "") < least_bytes then
    return nil
  end
  local digest, shingles = part:get_fuzzy_hashes(pool)
  if not digest then
    return nil
  end
  local key = { Digest = digest }
  if long and shingles then
    key.Shingles = {}
    for place, shingle in ipairs(shingles) do
      key.Shingles[place] = place .. " " .. shingle[1]
    end
  end
  return key
end

local out = assert(io.open("readings", "w"))
local number = 0
while rspamd_util.file_exists(tostring(number)) do
  local loaded, task = rspamd_task.load_from_file(tostring(number), rspamd_config)
  local began = rspamd_util.get_ticks()
  local keys = {}
  if loaded and task:process_message() then
    for _, part in ipairs(task:get_text_parts() or {}) do
      keys[#keys + 1] = key_of(part, task:get_mempool())
    end
  end
  local reading = { Keys = keys[1] and keys, Seconds = rspamd_util.get_ticks() - began }
  out:write(ucl.to_format(reading, "json-compact"), "\n")
  if loaded then
    task:destroy()
  end
  number = number + 1
end
out:close()

-- Takes changes back, each only where the cluster still has its result. undo.go describes the arguments.
-- The reply has a number for each: 0 if there was nothing to do, 1 if it is undone, and 2 if it is left. The last argument is the undo's mark.
local call = redis.call
local counters = {hash = 'HLEN', set = 'SCARD', zset = 'ZCARD'}

-- A list is one value: each element follows its size and a colon.
local function readList(key)
  if call('LLEN', key) > 2000 then return true end
  local elements = call('LRANGE', key, 0, -1)
  for i, element in ipairs(elements) do elements[i] = #element .. ':' .. element end
  return table.concat(elements)
end

local function writeList(key, packed, isPresent)
  if isPresent then call('LTRIM', key, 0, 0) end -- One stays for now, and so does the deadline.
  local elements, at = {}, 1
  while at <= #packed do
    local colon = string.find(packed, ':', at, true)
    at = colon + 1 + tonumber(string.sub(packed, at, colon - 1))
    elements[#elements + 1] = string.sub(packed, colon + 1, at - 1)
  end
  call('RPUSH', key, unpack(elements))
  if isPresent then call('LPOP', key) end
end

local function read(kind, key, name)
  if kind == 'string' then return call('GET', key) end
  if kind == 'hash' then return call('HGET', key, name) end
  if kind == 'zset' then return call('ZSCORE', key, name) end
  if kind == 'set' then return call('SISMEMBER', key, name) == 1 and '' end
  return readList(key)
end

local function write(kind, key, name, value, isPresent)
  if kind == 'hash' then return value and call('HSET', key, name, value) or call('HDEL', key, name) end
  if kind == 'zset' then return value and call('ZADD', key, value, name) or call('ZREM', key, name) end
  if kind == 'set' then return call(value and 'SADD' or 'SREM', key, name) end
  if not value then return call('DEL', key) end
  if kind == 'string' then return call('SET', key, value, 'KEEPTTL') end
  writeList(key, value, isPresent)
end

local function undoDeadline(key, present, members, after, before, isNamed)
  local now = call('PEXPIRETIME', key)
  if now == (tonumber(before) or -1) then return 0 end
  if now ~= (tonumber(after) or -1) or isNamed then return 2 end
  if members ~= '' and counters[present] and call(counters[present], key) ~= tonumber(members) then return 2 end
  if before then call('PEXPIREAT', key, before) else call('PERSIST', key) end
  return 1
end

local outcomes, left = {}, {}
for i = 1, #ARGV - 1, 7 do
  local key, kind, name, flags = KEYS[tonumber(ARGV[i])], ARGV[i + 1], ARGV[i + 2], tonumber(ARGV[i + 3])
  local after, before, needsKey = flags % 2 == 1 and ARGV[i + 4], flags % 4 >= 2 and ARGV[i + 5], flags % 8 >= 4
  local isNamed, isDue = flags % 16 >= 8, flags >= 16
  local newKeysDeadline, ofKind = ARGV[i + 6], ARGV[i + 6]
  local present, outcome = call('TYPE', key).ok, 2
  if present == 'none' and isDue then
    outcome = 0
  elseif kind ~= 'deadline' then
    local now = present == kind and read(kind, key, name)
    if now == before then
      outcome = 0
    elseif now == after and not isNamed and (present == kind or present == 'none' and not needsKey) then
      write(kind, key, name, before, present == kind)
      if present == 'none' and newKeysDeadline ~= '' then call('PEXPIREAT', key, newKeysDeadline) end
      outcome = 1
    end
  elseif ofKind ~= '' and ofKind ~= present then
    outcome = 0
  elseif not left[key] then
    outcome = undoDeadline(key, present, name, after, before, isNamed)
  end
  left[key] = left[key] or outcome == 2
  outcomes[#outcomes + 1] = outcome
end
return outcomes

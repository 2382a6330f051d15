-- wrk -s paths.lua URL -- LIST PREFIX zipf|uniform
local requests, zipf, seed = {}, false, 0
function setup(thread) seed = seed + 1; thread:set("id", seed) end
function init(args)
  math.randomseed(os.time() + id)
  zipf = args[3] == "zipf"
  for path in io.lines(args[1]) do requests[#requests + 1] = wrk.format("GET", args[2] .. path) end
end
function request()
  if zipf then return requests[math.floor((#requests) ^ math.random())] end
  return requests[math.random(#requests)]
end

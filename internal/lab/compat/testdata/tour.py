import sys

import redis

db = redis.Redis(port=int(sys.argv[1]))

db.set("ban", "x", ex=3600)
assert db.ttl("ban") > 60
db.hset("player", mapping={"level": 3})
assert db.hgetall("player") == {b"level": b"3"}

tries = []


def buy(pipe):
    tries.append(pipe.get("coins"))
    if len(tries) == 1:
        db.set("coins", 20)
    pipe.multi()
    pipe.decrby("coins", 5)
    pipe.sadd("items", "sword")


assert db.transaction(buy, "coins") == [15, 1]
assert tries == [None, b"20"]
assert db.pipeline().get("coins").smembers("items").execute() == [b"15", {b"sword"}]
assert list(db.scan_iter(match="*s")) == [b"coins", b"items"]

assert db.xadd("perch:log", {"event": "won"}) == b"5-0"
[[_, [(_, fields)]]] = db.xread({"perch:log": 4}, block=0)
assert fields[b"event"] == b"won"
assert db.flushall() and db.dbsize() == 0
print("ok")

"""This makes a WATCH of redis-py fail, and then a transaction that watches nothing. See watch_test.go."""
import sys
import time

import redis

region = "use"
sentinels = [(address.split(":")[0], int(address.split(":")[1])) for address in sys.argv[1:]]
user = password = ca_file = None

# PAGE

# WATCHING


def attempt():
    try:
        watching(lambda pipe: None, "perch:log")
    except redis.ResponseError:
        writer.pipeline().incr("coins").execute()
        return "it ran"
    return "the WATCH did not fail"


outcome = None
while not outcome:
    try:
        outcome = attempt()
    except redis.WatchError:
        outcome = "it met a conflict"
    except redis.RedisError:  # A busy machine may fail a command.
        time.sleep(0.1)
print(outcome)

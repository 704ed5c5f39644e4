"""This makes a read of redis-py that outlasts the reader's time-out. See slow_test.go."""
import sys
import time

import redis

region = "use"
sentinels = [(address.split(":")[0], int(address.split(":")[1])) for address in sys.argv[1:]]
user = password = ca_file = None

# PAGE

while True:
    try:
        print("entries", waiter.xread({"perch:log": "$"}, block=2000))
        break
    except redis.RedisError as error:  # A busy machine may fail a command.
        print(repr(error))
        time.sleep(0.1)

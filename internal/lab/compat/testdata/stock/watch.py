"""This makes two watched transactions through redis-py. One loses its reply, and one meets a conflict. See watch_test.go."""
import itertools
import sys
import time

import redis

region = "use"
sentinels = [(address.split(":")[0], int(address.split(":")[1])) for address in sys.argv[1:]]
user = password = ca_file = None

# PAGE

# WATCHING


def persist(do):
    """A busy machine may fail a command. Each try has a key of its own."""
    for n in itertools.count():
        try:
            return do(f"{do.__name__}:{n}")
        except redis.RedisError:
            time.sleep(0.1)


def lose_reply(key):
    lost = []

    def pay(pipe):
        read = pipe.connection.read_response

        def read_or_lose(*args, **options):
            reply = read(*args, **options)
            if isinstance(reply, list) and not lost:  # EXEC has run
                lost.append(reply)
                raise redis.TimeoutError("Timeout reading from socket")
            return reply

        pipe.connection.read_response = read_or_lose
        pipe.multi()
        pipe.incrby(key, 60)

    try:
        outcome = watching(pay, key)
    except redis.ConnectionError:
        if not lost:
            raise
        outcome = "unknown"
    return f"{outcome}, paid {int(writer.get(key))}"


def conflict(key):
    def pay(pipe):
        if pipe.get(key) is None:
            writer.set(key, 1)
        pipe.multi()
        pipe.incrby(key, 60)

    return watching(pay, key)


print("lost reply:", persist(lose_reply))
print("conflict:", persist(conflict))

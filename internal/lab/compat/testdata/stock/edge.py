"""This drives redis-py, with default settings. See edge_faults_test.go for what it does."""
import json
import random
import sys
import threading
import time

import redis

WORKERS = 8
job = json.loads(sys.argv[1])
shared = redis.Redis.from_url("redis://" + job["Ping"])
quiet = redis.Redis.from_url("redis://" + job["Ping"])
third = redis.Redis.from_url("redis://" + job["Ping"])
stopped = threading.Event()
printing = threading.Lock()

# Each adds 2 to a key, and returns its value.
writes = [
    lambda key: shared.incr(key, 2),
    lambda key: shared.pipeline(transaction=False).incr(key).incr(key).execute()[1],
    lambda key: shared.pipeline().incr(key).incr(key).execute()[1],
]


class Counter:
    def __init__(self):
        self.key = job["Prefix"] + str(random.random())
        self.acknowledged = 0


counters = [Counter() for _ in range(WORKERS + job["Resting"])]


def report(kind, run):
    began, outcome = time.time(), "ok"
    try:
        run()
    except Exception as error:
        outcome = json.dumps(str(error))
    with printing:
        print(kind, 0, int(began * 1e6), int((time.time() - began) * 1e6), outcome, flush=True)
    return outcome == "ok"


def read(client, i):
    counter = counters[i]
    least = counter.acknowledged
    if int(client.get(counter.key) or 0) < least:
        raise ValueError("wrong: stale")


def write(i):
    counter = counters[i]
    n = writes[i % 3](counter.key)
    if n != counter.acknowledged + 2:
        raise ValueError(f"wrong: {n}, not {counter.acknowledged + 2}")
    counter.acknowledged = n


def work(i):
    while not stopped.is_set():
        if not report("write", lambda: write(i)):
            counters[i] = Counter()
        report("read", lambda: read(shared, random.randrange(WORKERS)))


def read_quietly():
    while not stopped.wait(0.002):
        report("quiet", lambda: quiet.get("quiet"))


def write_resting():
    while not stopped.is_set():
        i = random.randrange(WORKERS, len(counters))
        if not report("write", lambda: write(i)):
            counters[i] = Counter()
        report("cached", lambda: read(third, i))


def read_resting():
    while not stopped.wait(0.005):
        report("cached", lambda: read(third, random.randrange(WORKERS, len(counters))))


print("ready", flush=True)
if job["Resting"]:
    for task in [write_resting] + 4 * [read_resting]:
        threading.Thread(target=task).start()
threading.Thread(target=read_quietly).start()
for worker in range(WORKERS):
    threading.Thread(target=work, args=(worker,)).start()
sys.stdin.read()
stopped.set()

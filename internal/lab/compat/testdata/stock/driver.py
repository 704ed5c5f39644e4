"""This drives redis-py. See stock_driver_test.go for what a driver does."""
import itertools
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis


def parse(address):
    host, port = address.split(":")
    return host, int(port)


job = json.loads(sys.argv[1])
region = job["Region"]
sentinels = [parse(address) for address in job["Sentinels"]]
user = job["User"] or None
password = job["Password"] or None
ca_file = job["CA"]

# PAGE

own = redis.Redis(*parse(job["Ping"]), **login)
prefix = job["Prefix"]
writer.pipeline(transaction=True).incr(prefix + "a").incr(prefix + "b", 2).execute()
print("ready [%s]" % b" ".join(reader.mget(prefix + "a", prefix + "b")).decode(), flush=True)

stopped = threading.Event()
threading.Thread(target=lambda: (sys.stdin.read(), stopped.set())).start()
acknowledged = set()
turns = itertools.count()
printing = threading.Lock()


def write(key):
    if job["Defaults"] and next(turns) % 2:
        writer.pipeline(transaction=False).incr(key).set("tail", 1).execute()
    else:
        writer.incr(key)
    acknowledged.add(key)


def read(key):
    written = key in acknowledged
    if reader.get(key) is None and written:
        raise ValueError("stale")


def run(kind, n, do, date, began):
    outcome = "ok"
    try:
        do(prefix + str(n))
    except Exception as error:
        outcome = json.dumps(repr(error))
    took = time.perf_counter() - began
    with printing:
        print(f"{kind} {n} {int(date * 1e6)} {int(took * 1e6)} {outcome}", flush=True)


with ThreadPoolExecutor(64) as writes, ThreadPoolExecutor(16) as reads, ThreadPoolExecutor(16) as pings:
    zero = time.perf_counter()
    for i in itertools.count():
        if stopped.wait(max(0, zero + i / job["Rate"] - time.perf_counter())):
            break
        if i % 11 == 0:
            writes.submit(run, "write", i // 11, write, time.time(), time.perf_counter())
            continue
        if job["Pings"] and i % 2 == 0:
            pings.submit(run, "ping", 0, lambda _: own.ping(), time.time(), time.perf_counter())
        reads.submit(run, "read", i // 11 - random.randrange(job["Recent"]), read, time.time(), time.perf_counter())

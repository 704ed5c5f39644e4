# Sends the commands on its input as one pipeline, and prints what became of each. Arguments: a port, and a way to set the client up.
import json
import sys

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

port, setup = sys.argv[1:]


def greet(connection):
    connection.on_connect()
    for attribute, value in ("LIB-NAME", "redis-py"), ("LIB-VER", setup):
        connection.send_command("CLIENT", "SETINFO", attribute, value)
        connection.read_response()


# Debian's release is older than 6. These options give it the greeting and the habits of a later one,
# whose number is the setup. Release 7 itself runs as it comes, and with a time-out, after which it resends.
later = dict(socket_timeout=5, retry=Retry(NoBackoff(), 10), retry_on_timeout=True, redis_connect_func=greet)
options = {"installed": {}, "7": {}, "7-timed": dict(socket_timeout=5)}.get(setup, later)
client = redis.Redis(port=int(port), **options)
pipeline = client.pipeline(transaction=False)
commands = json.load(sys.stdin)
for name, *args in commands:
    pipeline.pipeline_execute_command(name.upper(), *args)  # or a WATCH would be sent at once
client.ping()
print("ready", flush=True)
try:
    replies = pipeline.execute(raise_on_error=False)
except redis.RedisError as error:
    replies = [error] * len(commands)


def text(error):
    """Later releases take a code that they know off the text."""
    return f"TRYAGAIN {error}" if type(error).__name__ == "TryAgainError" else str(error)


print(json.dumps([text(r) if isinstance(r, Exception) else "null" if r is None else "value" for r in replies]))

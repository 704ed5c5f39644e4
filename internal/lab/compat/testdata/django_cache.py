"""Ten threads add ten each to a counter in django-redis, at the given ports, and then take turns under its lock."""
import sys
from concurrent.futures import ThreadPoolExecutor

from django.conf import settings

ports = sys.argv[1:]
settings.configure(CACHES={
    name: {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://127.0.0.1:{port}/0"}
    for name, port in zip(["default", *ports], [ports[0], *ports])
})

from django.core.cache import caches


def work(thread):
    cache = caches[ports[thread % len(ports)]]
    for _ in range(10):
        cache.incr("hits")
    with cache.lock("lock", timeout=300, sleep=0.005):
        cache.set("turns", cache.get("turns") + 1)


caches["default"].set_many({"hits": 0, "turns": 0})
with ThreadPoolExecutor(10) as pool:
    list(pool.map(work, range(10)))
print("hits", caches["default"].get("hits"), "turns", caches["default"].get("turns"))

"""A node restarts on saturated processors. Expected: it answers each query that it accepts within 2 s."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from known_support import IS_CONTROL, format_ids, load_rows, run_cases
from lib.bar import RequestError, require
from lib.cluster import Cluster


def saturate_processor(cleanup: ExitStack) -> None:
    """Make the processes that start from now on share one processor with a busy loop."""
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    busy_loop = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
    cleanup.callback(busy_loop.kill)


def first_query(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE sales (id INT)")
    load_rows(client, "sales", "first", format_ids(range(1000)))
    cluster.kill(client.name)
    with ExitStack() as cleanup:
        if not IS_CONTROL:
            saturate_processor(cleanup)
        restart = cleanup.enter_context(ThreadPoolExecutor(1)).submit(cluster.start)
        rows, has_started = None, False
        while rows is None and not has_started:
            time.sleep(0.1)
            has_started, start_time = restart.done(), time.monotonic()
            with suppress(RequestError):
                rows = client.execute_sql("SELECT COUNT(*) FROM sales", timeout=60)
        elapsed_seconds = time.monotonic() - start_time
    require(rows == [[1000]], f"COUNT(*) gives {rows}")
    require(elapsed_seconds <= 2, f"the restarted node answered its first query after {elapsed_seconds:.1f} s")
    return f"the first query took {elapsed_seconds:.1f} s"


run_cases([first_query])

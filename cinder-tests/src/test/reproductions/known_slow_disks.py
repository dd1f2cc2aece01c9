"""Slow disks delay work that should not depend on them. Needs root, nft and gcc.

slow_failover:    each sync of every coordinator takes 300 ms, and the leader is killed, 3 times. The control adds no delay.
"""

import statistics
import time

from coordinator_support import Deployment, enter_namespaces
from known_support import IS_CONTROL, load_rows, run_cases
from lib.bar import require, wait_until
from storage_support import DiskFaults


def require_fast_failover(sync_delay_ms: int, drops_packets: bool, stops_leader: bool) -> str:
    enter_namespaces()
    faults, deployment, durations = DiskFaults(), Deployment(node_count=1), []
    for index, server in enumerate(deployment.servers):
        server.group_id = 5000 + index
    deployment.set_dropped_links([])
    try:
        deployment.start().execute_sql("CREATE TABLE sales (id INT) PROPERTIES ('replication_num' = '1')")
        for _ in range(3):
            if sync_delay_ms:
                faults.set_fault(f"{deployment.directory}/coordinator-", "s", -sync_delay_ms)
            for index in range(10):
                load_rows(deployment.clients[0], "sales", f"load_{len(durations)}_{index}", b"1\n")
                deployment.execute_sql("SELECT COUNT(*) FROM sales")
            leader = deployment.get_leader()
            victim = next(server for server in deployment.coordinators if (server == leader) == stops_leader)
            if drops_packets:
                deployment.set_dropped_links([(server, victim) for server in deployment.servers if server != victim])
            else:
                victim.process.kill()
            start = time.monotonic()
            time.sleep(0.05)
            wait_until(lambda: deployment.execute_sql("SELECT COUNT(*) FROM sales"), 60, "a query")
            durations.append(round(time.monotonic() - start, 2))
            faults.clear_fault(f"{deployment.directory}/coordinator-")
            victim.stop()
            deployment.set_dropped_links([])
            deployment.start()
            time.sleep(3)
        require(statistics.median(durations) < 2, f"a query was answered after {durations} s")
        return f"a query was answered after {durations} s"
    finally:
        for server in deployment.servers:
            server.stop()


def slow_failover() -> str:
    return require_fast_failover(0 if IS_CONTROL else 300, drops_packets=False, stops_leader=True)


run_cases([slow_failover], None)

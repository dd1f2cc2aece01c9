"""Wrong or missing status. Needs root or user namespaces.

The console derives its banner from `degradedTables` of /api/cluster.

few_tablets_left:      three of five nodes are killed. The control kills one.
                       Expected in both: each table whose push fails is listed with loadsBlocked.
"""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from coordinator_support import Deployment
from known_support import IS_CONTROL, format_ids, load_rows, run_cases
from lib.bar import require
from lib.client import Client
from storage_support import enter_mount_namespace, mount_tmpfs_copy, unmount


@contextmanager
def start_deployment() -> Iterator[Deployment]:
    deployment = Deployment(coordinator_count=3, node_count=5)
    try:
        for node in deployment.nodes:
            mount_tmpfs_copy(node.data_directory.parent, 300)
        deployment.start().execute_sql("CREATE TABLE sales (id INT)")
        load_rows(deployment.clients[0], "sales", "sales", format_ids(range(100)))
        yield deployment
    finally:
        for node in deployment.nodes:
            unmount(node.data_directory.parent)


def require_blocked_tables_listed(client: Client, tables: list[str]) -> str:
    time.sleep(8)
    responses = ThreadPoolExecutor(len(tables)).map(lambda table: client.send_load(table, f"{table}_probe", b"1\n", timeout=60), tables)
    failures = {table: response.body["ErrorCode"] for table, response in zip(tables, responses) if not response.is_success()}
    degraded = client.send_request("GET", "/api/cluster").body["degradedTables"]
    blocked = {entry["table"] for entry in degraded if entry["loadsBlocked"]}
    unlisted = {table: code for table, code in failures.items() if table not in blocked}
    require(not unlisted, f"pushes fail with {unlisted}, but /api/cluster does not list these tables with loadsBlocked")
    return f"failures={failures}"


def few_tablets_left(deployment: Deployment) -> str:
    tables = [f"wide_{index}" for index in range(12)]
    for table in tables:
        deployment.execute_sql(f"CREATE TABLE {table} (id INT) DISTRIBUTED BY HASH(id) BUCKETS 32")
    time.sleep(5)
    for node in deployment.nodes[4 if IS_CONTROL else 2 :]:
        node.stop()
    return require_blocked_tables_listed(deployment.clients[0], tables)


enter_mount_namespace()
run_cases([few_tablets_left], start_deployment)

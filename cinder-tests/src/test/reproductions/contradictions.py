"""Promises that conflict with a documented feature."""

import time

from known_support import count_rows, load_rows, run_cases
from lib.bar import require
from lib.cluster import Cluster


def expired_label(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE expiring (id INT) PROPERTIES ('label_keep_max_second' = '1')")
    load_rows(client, "expiring", "expiring", b"1\n")
    for _ in range(20):
        time.sleep(1)
        client.send_native_load("expiring", "expiring", b"1\n", {})
        row_count = count_rows(client, "expiring")
        require(row_count == 1, f"row_count={row_count}, expected 1")
    return "no retry loaded"


def value_on_coordinator(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE quoted (id INT)")
    client.send_native_load("quoted", "quoted", b"private-value\n", {})
    [[message]] = client.execute_sql("SELECT ERROR_MSG FROM information_schema.loads WHERE LABEL = 'quoted'")
    require("private-value" not in message, "the history of the coordinators quotes the value")
    return message


run_cases([expired_label, value_on_coordinator])

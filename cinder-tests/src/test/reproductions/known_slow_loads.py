"""Pushes with two different slow expressions must not delay a push of one row to another table.

The control uses cheap expressions.
"""

import random
import time
from contextlib import ExitStack, closing

from known_support import IS_CONTROL, load_rows, run_cases
from lib.bar import require
from lib.client import DATABASE, send_bytes
from lib.cluster import Cluster

DOCUMENTS = "".join(f"{row}\t{random.randbytes(4000).hex()}\n" for row in range(4)).encode()


def push_with_expression(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE documents (id INT, text STRING)")
    client.execute_sql("CREATE TABLE sales (id INT)")
    load_rows(client, "sales", "first", b"1\n", {"where": "id > 0"})
    with ExitStack() as connections:
        for index in range(32):
            pattern = "x" if IS_CONTROL else "[0-9a-f]{1,1000}" * 4 + "x"
            condition = " OR ".join(f"text REGEXP '{pattern}{index % 2}{term}'" for term in range(40))
            headers = {"label": f"slow-{index}", "where": condition, "timeout": "30", "Content-Length": str(len(DOCUMENTS))}
            connection = client.open_request("PUT", f"/api/{DATABASE}/documents/_stream_load", headers, 60)
            send_bytes(connections.enter_context(closing(connection)), DOCUMENTS)
        time.sleep(3)
        load_rows(client, "sales", "plain", b"2\n", {"timeout": "5"})
        response = client.send_load("sales", "filtered", b"3\n", {"where": "id > 0", "timeout": "5"}, timeout=60)
    require(response.is_success(), f"beside slow pushes, one with a cheap expression gives {response}")
    return "both pushes loaded"


run_cases([push_with_expression])

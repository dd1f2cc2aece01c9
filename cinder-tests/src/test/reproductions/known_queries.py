"""Queries that fail, wait or end a process because of other requests or one node.

unread_results:      60 HTTP clients leave a large result unread. The control has 2. Expected: a small COUNT(*) succeeds in 15 s.
competing_queries:   8 clients repeat, for 20 s, a join that fits alone. The control has 1. Expected: a quarter of the control's rate.

Needs the Python package pymysql.
"""

import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection


from known_support import IS_CONTROL, create_cluster, get_rows_or_error, load_rows, run_cases
from lib.bar import BarFailure, RequestError, require
from lib.client import DATABASE, Client, read_response, send_bytes
from lib.cluster import Cluster
from storage_support import format_random_rows

ROW_COUNT = 600_000


@contextmanager
def start_loaded_cluster() -> Iterator[Cluster]:
    with create_cluster(node_count=4) as cluster:
        client = cluster.clients[0]
        for table, row_count in (("small", 3), ("large", ROW_COUNT)):
            client.execute_sql(f"CREATE TABLE {table}_table (id BIGINT, note STRING) DISTRIBUTED BY HASH(id) BUCKETS 1")
            load_rows(client, f"{table}_table", table, format_random_rows(0, row_count))
        yield cluster


def open_query(client: Client, statement: str) -> HTTPConnection:
    connection = client.open_request("POST", f"/api/sql?database={DATABASE}", {"Content-Length": str(len(statement))}, 60)
    send_bytes(connection, statement.encode())
    return connection


def require_small_query(client: Client, cause: str) -> str:
    result = get_rows_or_error(client, "SELECT COUNT(*) FROM small_table", timeout=15)
    require(result == [[3]], f"with {cause}, a COUNT(*) of 3 rows gives {result}; /health is {client.send_request('GET', '/health').status}")
    return f"answered with {cause}"


def unread_results(cluster: Cluster) -> str:
    client, client_count = cluster.clients[0], 2 if IS_CONTROL else 60
    with ExitStack() as connections:
        for _ in range(client_count):
            query = "SELECT a.note FROM (SELECT note FROM large_table LIMIT 500) a, (SELECT id FROM large_table LIMIT 500) b"
            connections.enter_context(closing(open_query(client, query)))
            time.sleep(0.1)
        return require_small_query(client, f"{client_count} unread results")


def competing_queries(cluster: Cluster) -> str:
    for row_count in range(200_000, 0, -25_000):
        query = f"SELECT COUNT(*) FROM large_table a JOIN large_table b ON a.note = b.note WHERE a.id < {row_count} AND b.id < {row_count}"
        if all(get_rows_or_error(cluster.clients[1], query) == [[row_count]] for _ in range(3)):
            break

    def repeat_query(client_count: int, duration_seconds: float) -> tuple[int, int]:
        """Return the counts of answers and of attempts."""
        deadline, results = time.monotonic() + duration_seconds, []

        def send_queries(_: int) -> None:
            while time.monotonic() < deadline:
                result = get_rows_or_error(cluster.clients[1], query)
                results.extend([result] if time.monotonic() < deadline else [])

        list(ThreadPoolExecutor(client_count).map(send_queries, range(client_count)))
        return results.count([[row_count]]), len(results)

    (single_count, _), (answer_count, attempt_count) = repeat_query(1, 5), repeat_query(1 if IS_CONTROL else 8, 20)
    figures = f"for {row_count} rows, 1 client gets {single_count} answers in 5 s, and then {answer_count} of {attempt_count} attempts succeed in 20 s"
    require(answer_count >= single_count, figures)
    return figures


def get_query_bytes(client: Client) -> float:
    metrics = client.send_request("GET", "/metrics").body["text"]
    return float(re.search(r'^cinder_memory_used_bytes\{\w+="query"} (\S+)', metrics, re.MULTILINE).group(1))


run_cases([unread_results, competing_queries], start_loaded_cluster)

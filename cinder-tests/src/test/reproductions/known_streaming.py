"""A query fails with one replica. Needs root.

full_receiver_disk: the replica that streams a 60 MB tablet below a LIMIT is killed, while the receiving node has 12% of its disk free.
                    The control has an empty disk. Expected: all rows arrive.
"""

import re
import shutil
import socket
import time

from coordinator_support import Deployment, Server, enter_namespaces
from known_support import IS_CONTROL, load_rows, run_cases
from lib.bar import BarFailure, RequestError, require, run_command
from lib.client import DATABASE, read_response, send_bytes
from storage_support import format_random_rows, mount_tmpfs_copy

ROW_COUNT = 600_000


def get_query_bytes(node: Server) -> float:
    metrics = node.client.send_request("GET", "/metrics").body["text"]
    return float(re.search(r'^cinder_memory_used_bytes\{\w+="query"} (\S+)', metrics, re.MULTILINE).group(1))


def add_receiver(deployment: Deployment) -> Server:
    receiver = deployment.create_server("node")
    disk = receiver.data_directory.parent
    mount_tmpfs_copy(disk, 400)
    if not IS_CONTROL:
        run_command(["fallocate", "--length", str(shutil.disk_usage(disk).total * 88 // 100), str(disk / "filler")], 30)
    deployment.nodes.append(receiver)
    deployment.update_settings()
    deployment.start()
    return receiver


def full_receiver_disk() -> str:
    enter_namespaces(network=False)
    deployment = Deployment(1, 3).start()
    replicas, query = list(deployment.nodes), b"SELECT * FROM notes LIMIT %d" % ROW_COUNT
    deployment.execute_sql("CREATE TABLE notes (id BIGINT, note STRING) DISTRIBUTED BY HASH(id) BUCKETS 1")
    load_rows(deployment.clients[0], "notes", "notes", format_random_rows(0, ROW_COUNT))
    connection = add_receiver(deployment).client.open_request("POST", f"/api/sql?database={DATABASE}", {"Content-Length": str(len(query))}, 60)
    send_bytes(connection, query)
    connection.sock.recv(1, socket.MSG_PEEK)
    time.sleep(2)  # Hedged scans release their memory.
    max(replicas, key=get_query_bytes).stop()
    try:
        rows = read_response(connection).body["rows"]
    except RequestError as error:
        raise BarFailure(f"with two of three replicas healthy, the result ends with {error}") from error
    require(sorted(row[0] for row in rows) == list(range(ROW_COUNT)), f"the result has {len(rows)} rows, or repeats some")
    return f"row_count={len(rows)}"


run_cases([full_receiver_disk], None)

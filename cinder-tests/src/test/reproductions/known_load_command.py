"""`cinder load` stores rows twice.

concurrent_machines: two commands with different temporary directories load a file and its extended copy at once into a
                     cluster of 0.2.0. The control has this release. Expected: one of the files is refused.
interrupted_load:    a command ends between the commit of its rows and their response, on a cluster of 0.2.0. The control has
                     this release. Expected: the file is refused after an edit of its first row.
renamed_table:       0.2.0 loads a file, and its table is renamed before the upgrade. The control renames it after finalizing.
                     Expected: a rerun loads nothing.

CINDER_LEVEL_2_RELEASE must be the unpacked release 0.2.0.
"""

import os
import select
import socket
import socketserver
import subprocess
import threading
from contextlib import chdir, suppress
from pathlib import Path

from coordinator_support import Deployment
from known_support import IS_CONTROL, count_rows, format_ids, run_cases
from lib.bar import require
from lib.client import DATABASE

ATTEMPT_COUNT = 10


def start_load(deployment: Deployment, table: str, path: Path, port: int | None = None) -> subprocess.Popen:
    """The command's temporary directory is that of path."""
    environment = {**os.environ, "CINDER_PASSWORD": deployment.password, "CINDER_JAVA_OPTIONS": f"-Djava.io.tmpdir={path.parent}"}
    url = f"http://127.0.0.1:{port or deployment.nodes[0].base_port}"
    command = ["bin/cinder", "load", "--url", url, "--table", f"{DATABASE}.{table}", path]
    return subprocess.Popen(command, env=environment)


def create_table(deployment: Deployment, table: str) -> None:
    deployment.execute_sql(f"CREATE TABLE {table} (id INT) PROPERTIES ('replication_num' = '1')")


def start_deployment() -> Deployment:
    with chdir("." if IS_CONTROL else os.environ["CINDER_LEVEL_2_RELEASE"]):
        return Deployment(1, 1).start()


def concurrent_machines() -> str:
    deployment = start_deployment()
    paths = [deployment.directory / "first" / "a.csv", deployment.directory / "second" / "b.csv"]
    for path, row_count in zip(paths, (2_000_000, 2_100_000)):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(format_ids(range(row_count)))
    for table in (f"events_{index}" for index in range(ATTEMPT_COUNT)):
        create_table(deployment, table)
        for process in [start_load(deployment, table, path) for path in paths]:
            process.wait()
        row_count = count_rows(deployment.clients[0], table)
        require(row_count in (2_000_000, 2_100_000), f"row_count={row_count}, expected the rows of one file")
    return f"one file loaded in each of {ATTEMPT_COUNT} attempts"


def interrupted_load() -> str:
    deployment = start_deployment()
    node_port, has_committed = deployment.nodes[0].base_port, threading.Event()

    class ResponseDroppingProxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", node_port)) as node, suppress(OSError):
                while data := (source := select.select([node, self.request], [], [])[0][0]).recv(65536):
                    if b'"NumberLoadedRows":1000' in data.replace(b" ", b""):
                        has_committed.set()
                    else:
                        (self.request if source is node else node).sendall(data)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", node_port + 7), ResponseDroppingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    create_table(deployment, "sales")
    path = deployment.directory / "sales.csv"
    path.write_bytes(format_ids(range(1_000)))
    process = start_load(deployment, "sales", path, proxy.server_address[1])
    has_committed.wait(90)
    process.terminate()
    process.wait()
    require(has_committed.is_set(), "setup: the rows were not pushed")
    path.write_bytes(format_ids([-1, *range(1, 1_000)]))
    start_load(deployment, "sales", path).wait()
    row_count = count_rows(deployment.clients[0], "sales")
    require(row_count == 1_000, f"row_count={row_count}, expected 1000")
    return f"row_count={row_count}"


def renamed_table() -> str:
    rename = "ALTER TABLE staging RENAME sales"
    with chdir(os.environ["CINDER_LEVEL_2_RELEASE"]):
        deployment = Deployment(1, 1).start()
        create_table(deployment, "staging")
        path = deployment.directory / "sales.csv"
        path.write_bytes(format_ids(range(1_000)))
        require(start_load(deployment, "staging", path).wait() == 0, "setup: the first load failed")
    if not IS_CONTROL:
        deployment.execute_sql(rename)
    deployment.upgrade_servers()
    if IS_CONTROL:
        deployment.execute_sql(rename)
    start_load(deployment, "sales", path).wait()
    row_count = count_rows(deployment.clients[0], "sales")
    require(row_count == 1_000, f"row_count={row_count}, expected 1000")
    return f"row_count={row_count}"


run_cases([concurrent_machines, interrupted_load, renamed_table], None)

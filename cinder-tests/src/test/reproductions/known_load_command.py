"""`cinder load` stores rows twice.

concurrent_machines: two commands with different temporary directories load a file and its extended copy at once.
                     The control has one directory. Expected: one of the files is refused.
renamed_table:       0.2.0 loads a file, and its table is renamed before the upgrade. The control renames it after finalizing.
                     Expected: a rerun loads nothing. CINDER_LEVEL_2_RELEASE must be the unpacked release 0.2.0.
"""

import os
import subprocess
from contextlib import chdir
from pathlib import Path

from coordinator_support import Deployment
from known_support import IS_CONTROL, count_rows, format_ids, run_cases
from lib.bar import require
from lib.client import DATABASE

ATTEMPT_COUNT = 10


def start_load(deployment: Deployment, table: str, path: Path) -> subprocess.Popen:
    """The command's temporary directory is that of path."""
    environment = {**os.environ, "CINDER_PASSWORD": deployment.password, "CINDER_JAVA_OPTIONS": f"-Djava.io.tmpdir={path.parent}"}
    command = ["bin/cinder", "load", "--url", f"http://127.0.0.1:{deployment.nodes[0].base_port}", "--table", f"{DATABASE}.{table}", path]
    return subprocess.Popen(command, env=environment)


def create_table(deployment: Deployment, table: str) -> None:
    deployment.execute_sql(f"CREATE TABLE {table} (id INT) PROPERTIES ('replication_num' = '1')")


def concurrent_machines() -> str:
    deployment = Deployment(1, 1).start()
    paths = [deployment.directory / "first" / "a.csv", deployment.directory / ("first" if IS_CONTROL else "second") / "b.csv"]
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


run_cases([concurrent_machines, renamed_table], None)

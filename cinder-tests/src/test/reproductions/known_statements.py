"""Statements with misleading results or lasting side effects.

listed_row_count:    SHOW DATA after a revert, a DELETE and a purge. The control removes nothing.
                     Expected: it agrees with COUNT(*).
autocommit_off:      a client inserts under autocommit=0, and disconnects without COMMIT. The control sends BEGIN.
                     Expected: no row is stored. Needs the `mariadb` client.
empty_partitions:    a push with 1,500 wrong days is cut off before its end. The control has one day.
                     Expected: at most one partition remains 15 s after the abort.
"""

import datetime
import random
import subprocess
import time

from known_support import IS_CONTROL, count_rows, format_ids, load_rows, run_cases
from lib.bar import require, wait_until
from lib.client import DATABASE, encode_chunk, send_bytes
from lib.cluster import Cluster


def autocommit_off(cluster: Cluster) -> str:
    client, port = cluster.clients[0], cluster.get_member("node-1").mysql_port
    client.execute_sql("CREATE TABLE transfers (id INT)")
    script = f"{'BEGIN' if IS_CONTROL else 'SET autocommit = 0'}; INSERT INTO transfers VALUES (1)"
    command = ["mariadb", "--skip-ssl", "-h127.0.0.1", f"-P{port}", "-uroot", f"-p{client.password}", DATABASE, "-e", script]
    result = subprocess.run(command, capture_output=True, text=True)
    require(count_rows(client, "transfers") == 0, "a row that was inserted under autocommit=0 and never committed is stored")
    return result.stderr.strip().splitlines()[-1] if result.returncode else "rolled back"


def empty_partitions(cluster: Cluster) -> str:
    client, day_count = cluster.clients[0], 1 if IS_CONTROL else 1500
    client.execute_sql("CREATE TABLE daily (day DATE, note STRING) PARTITION BY date_trunc('day', day)")
    days = (datetime.date(2020, 1, 1) + datetime.timedelta(index % day_count) for index in range(15_000))
    chunk = encode_chunk("".join(f"{day}\t{random.randbytes(50).hex()}\n" for day in days).encode())
    connection = client.open_load("daily", "daily", {"Transfer-Encoding": "chunked"})
    wait_until(lambda: send_bytes(connection, chunk) or client.execute_sql("SHOW PARTITIONS FROM daily"), 60, "the partitions")
    connection.close()
    time.sleep(15)
    partition_count, tablet_count = (len(client.execute_sql(f"SHOW {kind} FROM daily")) for kind in ("PARTITIONS", "TABLETS"))
    client.execute_sql("DROP TABLE daily FORCE")
    require(partition_count <= 1, f"a push that loaded nothing left {partition_count} partitions with {tablet_count} tablets")
    return f"partition_count={partition_count}"


run_cases([autocommit_off, empty_partitions])

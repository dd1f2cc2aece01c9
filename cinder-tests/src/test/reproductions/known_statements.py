"""Statements with misleading results or lasting side effects.

listed_row_count:    SHOW DATA after a revert, a DELETE and a purge. The control removes nothing.
                     Expected: it agrees with COUNT(*).
autocommit_off:      a client inserts under autocommit=0, and disconnects without COMMIT. The control sends BEGIN.
                     Expected: no row is stored. Needs the `mariadb` client.
"""

import subprocess

from known_support import IS_CONTROL, count_rows, format_ids, load_rows, run_cases
from lib.bar import require
from lib.client import DATABASE
from lib.cluster import Cluster


def autocommit_off(cluster: Cluster) -> str:
    client, port = cluster.clients[0], cluster.get_member("node-1").mysql_port
    client.execute_sql("CREATE TABLE transfers (id INT)")
    script = f"{'BEGIN' if IS_CONTROL else 'SET autocommit = 0'}; INSERT INTO transfers VALUES (1)"
    command = ["mariadb", "--skip-ssl", "-h127.0.0.1", f"-P{port}", "-uroot", f"-p{client.password}", DATABASE, "-e", script]
    result = subprocess.run(command, capture_output=True, text=True)
    require(count_rows(client, "transfers") == 0, "a row that was inserted under autocommit=0 and never committed is stored")
    return result.stderr.strip().splitlines()[-1] if result.returncode else "rolled back"


run_cases([autocommit_off])

"""The cluster trusts a wrong time that all its processes share. Needs Debian's libfaketime. The controls have correct clocks.

corrected_during_outage: all clocks are 20 s ahead for a load, and are corrected during an outage of 25 s.
                         Expected: FOR TIME AS OF a time after the load gives its row, or a refusal.
early_expiry:            all clocks are a year ahead. Expected: a partition_ttl of 90 days keeps the rows of today.
"""

import datetime
import time

from coordinator_support import Deployment, create_clock_environment
from known_support import IS_CONTROL, get_rows_or_error, load_rows, run_cases
from lib.bar import require

CLOCK_OFFSET_SECONDS = 20


def stop_servers(deployment: Deployment, next_clock_offset_seconds: int) -> None:
    for server in deployment.servers:
        server.stop()
        server.environment = create_clock_environment(next_clock_offset_seconds) if next_clock_offset_seconds and not IS_CONTROL else {}


def corrected_during_outage() -> str:
    deployment = Deployment(1, 1).start()
    [client] = deployment.clients
    client.execute_sql("CREATE TABLE sales (id INT) PROPERTIES ('replication_num' = '1')")
    load_rows(client, "sales", "before", b"1\n")
    stop_servers(deployment, CLOCK_OFFSET_SECONDS)
    deployment.start()
    load_rows(client, "sales", "ahead", b"2\n")
    time.sleep(1)
    noted_time = datetime.datetime.now(datetime.UTC).isoformat()
    stop_servers(deployment, 0)
    time.sleep(CLOCK_OFFSET_SECONDS + 5)
    deployment.start()
    load_rows(client, "sales", "after", b"3\n")
    result = get_rows_or_error(client, f"SELECT id FROM sales FOR TIME AS OF '{noted_time}' ORDER BY id")
    require(result == [[1], [2]] or "INVALID_ARGUMENT" in result, f"FOR TIME AS OF gives {result}, expected [[1], [2]] or a refusal")
    return str(result)


def early_expiry() -> str:
    deployment = Deployment(1, 1)
    stop_servers(deployment, 365 * 86400)
    [client] = deployment.start().clients
    client.execute_sql(
        "CREATE TABLE sales (id INT, sold_at DATETIME DEFAULT CURRENT_TIMESTAMP) PARTITION BY date_trunc('day', sold_at)"
        " PROPERTIES ('replication_num' = '1', 'partition_ttl' = '90 DAY')"
    )
    load_rows(client, "sales", "today", f"1\t{datetime.date.today()} 00:00:00\n".encode())
    load_rows(client, "sales", "default", b"2\n", {"columns": "id"})
    time.sleep(20)
    result = client.execute_sql("SELECT id FROM sales ORDER BY id")
    require(result == [[1], [2]], f"the partition of today has expired: the table has {result}")
    return str(result)


run_cases([corrected_during_outage, early_expiry], None)

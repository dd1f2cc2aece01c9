"""FOR TIME AS OF trusts a wrong clock. Needs Debian's libfaketime.

corrected_during_outage: the coordinator's clock is 20 s ahead for a load, and is corrected during an outage of 25 s.
                         The control has a correct clock. Expected: a time after the load gives its row, or a refusal.
"""

import datetime
import time
from contextlib import nullcontext

from coordinator_support import Deployment
from known_support import IS_CONTROL, get_rows_or_error, load_rows, run_cases
from lib.bar import require, run_command

CLOCK_OFFSET_SECONDS = 20


def corrected_during_outage(deployment: Deployment) -> str:
    [coordinator], [client] = deployment.coordinators, deployment.clients
    library = next(path for path in run_command(["dpkg", "-L", "libfaketime"], 20).split() if path.endswith("libfaketimeMT.so.1"))
    client.execute_sql("CREATE TABLE sales (id INT) PROPERTIES ('replication_num' = '1')")
    load_rows(client, "sales", "before", b"1\n")
    coordinator.stop()
    coordinator.environment = {
        "LD_PRELOAD": library,
        "FAKETIME": f"+{0 if IS_CONTROL else CLOCK_OFFSET_SECONDS}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    deployment.start()
    load_rows(client, "sales", "ahead", b"2\n")
    time.sleep(1)
    noted_time = datetime.datetime.now(datetime.UTC).isoformat()
    coordinator.stop()
    coordinator.environment = {}
    time.sleep(CLOCK_OFFSET_SECONDS + 5)
    deployment.start()
    load_rows(client, "sales", "after", b"3\n")
    result = get_rows_or_error(client, f"SELECT id FROM sales FOR TIME AS OF '{noted_time}' ORDER BY id")
    require(result == [[1], [2]] or "INVALID_ARGUMENT" in result, f"FOR TIME AS OF gives {result}, expected [[1], [2]] or a refusal")
    return str(result)


run_cases([corrected_during_outage], lambda: nullcontext(Deployment(1, 1).start()))

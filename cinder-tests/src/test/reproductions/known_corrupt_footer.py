"""A table with one replica has a corrupt footer. Expected: another table in the same data file can be purged."""

import time

from known_support import IS_CONTROL, format_ids, get_rows_or_error, load_rows
from lib.bar import require, run_bar, wait_until
from lib.cluster import Cluster


def check_purge() -> str:
    with Cluster(node_count=1, coordinator_count=1) as cluster:
        client = cluster.clients[0]
        for table in ("intact", "damaged"):
            client.execute_sql(
                f"CREATE TABLE {table} (id INT) DISTRIBUTED BY HASH (id) BUCKETS 1 PROPERTIES ('replication_num' = '1')"
            )
            load_rows(client, table, table, format_ids(range(100)))
        data_directory = cluster.get_member(client.name).data_directory
        wait_until(lambda: list(data_directory.rglob("*.segments")), 120, "the segments to leave the log")
        time.sleep(8)  # A checkpoint records their new file.
        cluster.kill(client.name)
        if not IS_CONTROL:
            path = max(data_directory.rglob("*.segments"))
            contents = bytearray(path.read_bytes())
            contents[-24] ^= 1
            path.write_bytes(contents)
        cluster.start()
        require(get_rows_or_error(client, "SELECT COUNT(id) FROM intact", 10) == [[100]], "the wrong table is corrupt")
        client.execute_sql("DELETE FROM intact WHERE id < 50")
        result = get_rows_or_error(client, "ADMIN PURGE TABLE intact", 30)
        require(result == [], f"the purge of the intact table gives {result}")
        return "the purge finished"


run_bar(check_purge)

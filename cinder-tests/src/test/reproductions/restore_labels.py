"""The partitions of aborted loads."""

import json
import time
from urllib.parse import urlsplit

from known_support import IS_CONTROL, run_cases
from lib.bar import require
from lib.client import send_bytes


def send_request(client, method, path, headers, body=b""):
    connection = client.open_request(method, path, {**headers, "Content-Length": str(len(body))}, 30)
    send_bytes(connection, body)
    response = connection.getresponse()
    if response.status == 307:
        location = urlsplit(response.getheader("Location"))
        return send_request(client, method, f"{location.path}?{location.query}", headers, body)
    fields = ("Status", "status", "msg", "Message", "TxnId", "ErrorCode", "state")
    return {key: value for key, value in json.loads(response.read()).items() if key in fields}


class Database:
    def __init__(self, client, name):
        self.client, self.name = client, name
        client.execute_sql(f"CREATE DATABASE {name}")
        self.create_table()

    def create_table(self):
        self.execute_sql("CREATE TABLE @.sales (amount INT) PROPERTIES ('replication_num' = '1')")

    def execute_sql(self, statement):
        return self.client.execute_sql(statement.replace("@", self.name))

    def push_batch(self, label, body, **headers):
        return send_request(self.client, "PUT", f"/api/{self.name}/sales/_stream_load", {"label": label, **headers}, body)

    def commit_doris(self, table_path="", **headers):
        return send_request(self.client, "PUT", f"/api/{self.name}{table_path}/_stream_load_2pc", {"txn_operation": "commit", **headers})


def empty_partitions(cluster):
    """An older prepared transaction, in another partition, keeps those of aborted loads. The control has none."""
    client = cluster.clients[0]
    database = Database(client, "unused")
    database.execute_sql("DROP TABLE @.sales")
    database.execute_sql("CREATE TABLE @.sales (d DATE) PARTITION BY date_trunc('day', d) PROPERTIES ('replication_num' = '1')")
    database.push_batch("older", b"2020-01-01\n", two_phase_commit=str(not IS_CONTROL).lower())
    aborted_id = database.push_batch("aborted", b"2021-01-01\n2021-01-02\n", two_phase_commit="true")["TxnId"]
    database.commit_doris(txn_id=str(aborted_id), txn_operation="abort")
    time.sleep(3)
    partition_count = len(database.execute_sql("SHOW PARTITIONS FROM @.sales"))
    require(partition_count == 1, f"partition_count={partition_count}, expected 1")


run_cases([empty_partitions])

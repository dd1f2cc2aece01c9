"""A routine load skips records after a truncation that leaves it no record to compare.

Trigger: a job loads 100 records and is paused. The broker restarts from a copy of its files with the first 10, and receives
200 new ones in the same leader epoch. Then:

expired_batch:  the log's start advances to offset 100, the job's position, where a batch begins. In the control, to 99.
recurring_keys: compaction removes offsets 60 to 99. A later record has the last loaded key, except in the control, and all
                records have one timestamp.

Expected: the job pauses, or loads every new record. Needs the Python package confluent_kafka.

restored_retention is the opposite error. The log is intact, but delete.retention.ms is lowered until the last loaded key's
tombstone expires, and then restored, except in the control. Expected: the job continues.
"""

import json
import shutil
import subprocess
import time
from collections.abc import Callable

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

from known_support import IS_CONTROL, create_cluster, run_cases
from lib.bar import require, wait_until
from lib.kafka import KafkaBroker
from sources_support import create_job, get_job

TIMESTAMP_MILLIS = int(time.time() * 1000)


class CompactingBroker(KafkaBroker):
    def _write_config(self):
        path = super()._write_config()
        path.write_text(path.read_text() + "log.cleanup.policy=compact,delete\nlog.roll.ms=500\nlog.cleaner.backoff.ms=300\nlog.cleaner.min.cleanable.ratio=0.01\n")
        return path

    def restart_after_copy(self, source: str, target: str) -> None:
        self._process.terminate()
        self._process.wait()
        shutil.rmtree(self._directory / target, ignore_errors=True)
        shutil.copytree(self._directory / source, self._directory / target)
        self._process = subprocess.Popen(self._process.args, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: self.consume_records(0), 60, "the broker")

    def produce_keys(self, keys, phase: str, timestamp_millis: int = TIMESTAMP_MILLIS) -> None:
        producer = Producer({"bootstrap.servers": self.address, "log_level": 0})
        for key in keys:
            producer.produce("events", f"{key},{phase}", str(key), timestamp=timestamp_millis)
        require(producer.flush(30) == 0, "setup: records were not delivered")


def recurring_keys() -> str:
    def write_and_compact(broker: CompactingBroker) -> int:
        broker.produce_keys([*range(1010, 1169), *range(1060, 1100), 98 if IS_CONTROL else 99], "restored")
        broker.produce_keys([2000], "restored", TIMESTAMP_MILLIS + 1000)  # starts a new log segment
        wait_until(lambda: len(broker.consume_records(0)) == 171, 60, "compaction")
        return 161

    return require_pause_or_all_records(write_and_compact)


def expired_batch() -> str:
    def write_and_expire(broker: CompactingBroker) -> int:
        broker.produce_keys(range(1010, 1100), "restored")
        broker.produce_keys(range(1100, 1211), "restored")
        admin = AdminClient({"bootstrap.servers": broker.address, "log_level": 0})
        for deletion in admin.delete_records([TopicPartition("events", 0, 99 if IS_CONTROL else 100)]).values():
            deletion.result()
        return 201

    return require_pause_or_all_records(write_and_expire)


def restored_retention() -> str:
    with CompactingBroker("events", 1) as broker, create_cluster() as cluster:
        client, settings = cluster.clients[0], {"bootstrap.servers": broker.address, "log_level": 0}
        admin, producer = AdminClient(settings), Producer(settings)

        def set_retention(retention_millis: int) -> None:
            entry = ConfigEntry("delete.retention.ms", str(retention_millis), incremental_operation=AlterConfigOpType.SET)
            resource = ConfigResource("topic", "events", incremental_configs=[entry])
            admin.incremental_alter_configs([resource])[resource].result()
            wait_until(lambda: admin.describe_configs([resource])[resource].result()[entry.name].value == entry.value, 30, "the setting")

        def produce_and_check_expiry() -> bool:
            broker.produce_keys([2], "later", int(time.time() * 1000))
            return "1" not in broker._run_kcat(["-C", "-t", "events", "-o", "beginning", "-e", "-q", "-f", "%k "]).split()

        def get_offset() -> int:
            return json.loads(get_job(client, "events")["NextOffsets"]).get("0", 0)

        client.execute_sql("CREATE TABLE events (id BIGINT, phase STRING)")
        broker.produce_keys([1], "first")
        create_job(client, broker, "events", "events")
        wait_until(lambda: get_offset() == 1, 30, "offset 1")
        client.execute_sql("PAUSE ROUTINE LOAD FOR events")
        set_retention(100)
        producer.produce("events", None, "1")
        require(producer.flush(30) == 0, "setup: the tombstone was not delivered")
        wait_until(produce_and_check_expiry, 60, "the expiry of the tombstone")
        if not IS_CONTROL:
            set_retention(86_400_000)
        client.execute_sql("RESUME ROUTINE LOAD FOR events")
        wait_until(lambda: get_job(client, "events")["State"] == "PAUSED" or get_offset() > 1, 30, "a pause or progress")
        job = get_job(client, "events")
        require(job["State"] != "PAUSED", f"the job paused on an intact log: {job['ReasonOfStateChanged']}")
        return "the job continued"


def require_pause_or_all_records(write_new_records: Callable[[CompactingBroker], int]) -> str:
    """write_new_records extends the restored log to offset 211, and returns the expected row count."""
    with CompactingBroker("events", 1) as broker, create_cluster() as cluster:
        client = cluster.clients[0]

        def has_reached(offset: int) -> bool:
            return json.loads(get_job(client, "events")["NextOffsets"]) == {"0": offset}

        client.execute_sql("CREATE TABLE events (id BIGINT, phase STRING)")
        broker.produce_keys(range(10), "first")
        broker.restart_after_copy("data", "backup")
        broker.produce_keys(range(10, 100), "first")
        create_job(client, broker, "events", "events")
        wait_until(lambda: has_reached(100), 30, "offset 100")
        client.execute_sql("PAUSE ROUTINE LOAD FOR events")
        broker.restart_after_copy("backup", "data")
        expected = write_new_records(broker)
        client.execute_sql("RESUME ROUTINE LOAD FOR events")
        wait_until(lambda: get_job(client, "events")["State"] == "PAUSED" or has_reached(211), 30, "a pause or offset 211")
        job, [[row_count]] = get_job(client, "events"), client.execute_sql("SELECT COUNT(*) FROM events WHERE phase = 'restored'")
        require(job["State"] == "PAUSED" or row_count == expected, f"the job is {job['State']} with Lag={job['Lag']}, but loaded {row_count} of {expected} new records")
        return f"the job is {job['State']}: {job['ReasonOfStateChanged']}"


run_cases([expired_batch, recurring_keys, restored_retention], None)

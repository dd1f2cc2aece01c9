"""After a restore, the repeated commit of a two-phase transaction that the snapshot holds fails with "not found".

Trigger: prepare and commit a Doris two-phase push, back up, and restore into another database. A client that resumes
from its checkpoint repeats the commit by `txn_id`, as the Doris Flink connector does. It then tries the ID that the
server itself reports for the restored label.

Expected: at least one of both IDs answers Success. A committed transaction is found "by ID or label, for as long as its
table keeps labels" (docs/two-phase-commit.md). With --control, the commit is repeated in the original database.
"""

from operator_support import Any, Cluster, DATABASE, HEAP_OPTIONS, IS_CONTROL, create_repository, require, run_bar, run_job, send_put


def check() -> str:
    with Cluster(3, 1, HEAP_OPTIONS) as cluster:
        client, database = cluster.clients[0], DATABASE if IS_CONTROL else "restored"

        def prepare_batch(database: str) -> int:
            headers = {"label": "job_7", "two_phase_commit": "true"}
            return send_put(client, f"/api/{database}/sales/_stream_load", b"1\n", headers).body["TxnId"]

        def commit_batch(database: str, transaction_id: int) -> dict[str, Any]:
            headers = {"txn_id": str(transaction_id), "txn_operation": "commit"}
            return send_put(client, f"/api/{database}/_stream_load_2pc", b"", headers).body

        client.execute_sql("CREATE TABLE sales (id INT)")
        original_id = prepare_batch(DATABASE)
        require(commit_batch(DATABASE, original_id)["status"] == "Success", "the first commit failed")
        create_repository(cluster)
        run_job(client, "BACKUP", DATABASE, "nightly TO repo")
        run_job(client, "RESTORE", "restored", "nightly FROM repo")
        answers = [commit_batch(database, transaction_id) for transaction_id in (original_id, prepare_batch(database))]
        require(any(answer["status"] == "Success" for answer in answers), f"the repeated commits failed: {answers}")
        return "the repeated commit succeeded"


run_bar(check)

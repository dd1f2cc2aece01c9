"""Valid queries that fail.

filtered_outer_rows: a correlated subquery casts a value of a row that ten subqueries, correlated by inequalities, remove. The control has one.
own_scan_memory: a query fits if it and its scan run on different nodes. The node with the only replica runs both.
                 Expected: no permanent error for a query that can fit.
"""

from known_support import IS_CONTROL, get_rows_or_error, load_rows, run_cases
from lib.bar import require
from lib.cluster import Cluster
from storage_support import format_random_rows


def filtered_outer_rows(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE codes (id INT, code STRING)")
    load_rows(client, "codes", "codes", b"1\t10\n2\tabc\n")
    filters = " AND ".join(["EXISTS (SELECT 1 FROM codes c WHERE c.id > o.id)"] * (1 if IS_CONTROL else 10))
    result = get_rows_or_error(client, f"SELECT (SELECT COUNT(*) FROM codes c WHERE c.id < CAST(o.code AS INT)) FROM codes o WHERE {filters}")
    require(result == [[2]], f"a row that the filters remove gives {result}")
    return str(result)


def own_scan_memory(cluster: Cluster) -> str:
    cluster.clients[0].execute_sql("CREATE TABLE notes (id BIGINT, note STRING) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')")
    load_rows(cluster.clients[0], "notes", "notes", format_random_rows(0, 4000))
    for repeat_count in (round(10 * 1.15**exponent) for exponent in range(30)):
        total = f"SUM(LENGTH(CONCAT(note{', note' * repeat_count})))"
        query = f"SELECT {total} FROM (SELECT note FROM notes UNION ALL SELECT {total} FROM notes) united"
        results = [get_rows_or_error(client, query) for client in cluster.clients]
        errors = [result for result in results if isinstance(result, str)]
        if len(errors) == len(results):
            break
        require(not any("LIMIT_EXCEEDED" in error for error in errors), f"a query that another node answers gives {errors[:1]}")
    return f"repeat_count={repeat_count} gives {results[0]}"


run_cases([filtered_outer_rows, own_scan_memory])

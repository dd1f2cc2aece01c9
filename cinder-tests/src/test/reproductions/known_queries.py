"""Valid queries that fail.

filtered_outer_rows: in a large plan, a correlated subquery casts a value of a row that an earlier filter removes. The control has a small plan.
"""

from known_support import IS_CONTROL, get_rows_or_error, load_rows, run_cases
from lib.bar import require
from lib.cluster import Cluster


def filtered_outer_rows(cluster: Cluster) -> str:
    client = cluster.clients[0]
    client.execute_sql("CREATE TABLE codes (id INT, code STRING)")
    load_rows(client, "codes", "codes", b"1\t10\n2\tabc\n")
    filters = " AND ".join(f"id IN (SELECT id FROM codes WHERE id <> {index + 2})" for index in range(1 if IS_CONTROL else 30))
    result = get_rows_or_error(client, f"SELECT (SELECT COUNT(*) FROM codes c WHERE c.id < CAST(o.code AS INT)) FROM codes o WHERE {filters}")
    require(result == [[2]], f"a row that the filters remove gives {result}")
    return str(result)


run_cases([filtered_outer_rows])

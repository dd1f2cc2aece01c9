"""Writes the Parquet files of NestedParquetTest into the current directory, with PyArrow and PySpark."""
import datetime
import decimal
import glob
import shutil
import tempfile

import pyarrow
import pyarrow.parquet
from pyspark.sql import SparkSession

LINE = pyarrow.struct([("sku", pyarrow.string()), ("amount", pyarrow.decimal128(6, 2)), ("day", pyarrow.date32())])
SCHEMA = pyarrow.schema([
    ("c0", pyarrow.list_(LINE)),
    ("c1", pyarrow.map_(pyarrow.int32(), pyarrow.list_(pyarrow.string()))),
    ("c2", pyarrow.struct([("tier", pyarrow.string()), ("scores", pyarrow.list_(pyarrow.list_(pyarrow.int64())))])),
    ("c3", pyarrow.list_(pyarrow.field("item", pyarrow.bool_(), nullable=False))),
])
ROWS = [
    ([{"sku": 'A"é', "amount": decimal.Decimal("4.50"), "day": datetime.date(2027, 1, 8)}, None,
      {"sku": None, "amount": None, "day": None}],
     {1: [], 2: ["x", None], 3: None},
     {"tier": "gold", "scores": [[1, None], [], None, [9007199254740993]]},
     [True, False]),
    ([], {}, {"tier": None, "scores": None}, []),
    (None, None, None, None),
]

table = pyarrow.Table.from_pylist([dict(zip(SCHEMA.names, row)) for row in ROWS], SCHEMA)
pyarrow.parquet.write_table(table, "pyarrow.parquet", data_page_version="2.0", store_schema=False)
pyarrow.parquet.write_table(table, "pyarrow-legacy.parquet", use_compliant_nested_type=False, store_schema=False)

spark = (SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
         .config("spark.driver.host", "127.0.0.1").config("spark.driver.bindAddress", "127.0.0.1").getOrCreate())
spark_schema = spark.read.parquet("pyarrow.parquet").schema
# The legacy format has two levels only for a list without NULL elements.
spark_schema["c3"].dataType.containsNull = False
for name, is_legacy in [("spark", False), ("spark-legacy", True)]:
    spark.conf.set("spark.sql.parquet.writeLegacyFormat", is_legacy)
    with tempfile.TemporaryDirectory() as directory:
        spark.createDataFrame(ROWS, spark_schema).coalesce(1).write.mode("overwrite").parquet(directory)
        shutil.copy(glob.glob(directory + "/*.parquet")[0], name + ".parquet")

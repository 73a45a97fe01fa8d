"""Writes `spark.tar.xz`: Delta Lake and Iceberg tables, and under `expected/` what Spark reads of each version.

It needs pyspark 4.1, and as its arguments the jars io.delta:delta-{spark_4.1_2.13,storage,kernel-api}:4.4.1
and org.apache.iceberg:iceberg-spark-runtime-4.1_2.13:1.12.0.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from pyspark.sql import SparkSession

ROWS = """SELECT int(id) AS id, element_at(array('a b', 'c/d=%2F', NULL), int(id % 3) + 1) AS depot,
    IF(id % 7 = 0, NULL, int(id % 10)) AS kg, 'note ' || id % 5 AS note, cast(id / 4 AS DECIMAL(9, 2)) AS charge,
    timestamp_seconds(1800000000 + id * 600) AS at, named_struct('x', int(id), 'y', int(-id)) AS place,
    array(named_struct('p', int(id), 'q', 1)) AS stops, map('k', named_struct('u', int(id), 'v', 2)) AS tags
    FROM range({}, {}, 1, 1)"""

STEPS = [
    f"INSERT INTO $T {ROWS.format(200, 300)}",
    "DELETE FROM $T WHERE id % 11 = 0 OR id BETWEEN 120 AND 199",
    "UPDATE $T SET kg = 99 WHERE id % 13 = 0",
    "ALTER TABLE $T RENAME COLUMN kg TO weight",
    "ALTER TABLE $T RENAME COLUMN charge TO kg",
    "ALTER TABLE $T RENAME COLUMN depot TO hub",
    "ALTER TABLE $T DROP COLUMN note",
    "ALTER TABLE $T ADD COLUMNS (note STRING)",
    "ALTER TABLE $T DROP COLUMN place.x",
    "ALTER TABLE $T RENAME COLUMN place.y TO x",
    "ALTER TABLE $T ADD COLUMNS (place.y INT)",
    "ALTER TABLE $T RENAME COLUMN stops.element.p TO r",
    "ALTER TABLE $T RENAME COLUMN tags.value.u TO w",
    "ALTER TABLE $T ALTER COLUMN id TYPE BIGINT",
    "INSERT INTO $T SELECT id + 5000000000, hub, weight, kg, at, place, stops, tags, 'new' FROM $T WHERE id < 9",
    "DELETE FROM $T WHERE weight IS NULL",
]

folder = Path(tempfile.mkdtemp(prefix="spark"))
settings = {
    "spark.driver.extraClassPath": ":".join(sys.argv[1:]),
    "spark.driver.host": "127.0.0.1",
    "spark.ui.enabled": "false",
    "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension,"
    "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.ice.type": "hadoop",
    "spark.sql.catalog.ice.cache-enabled": "false",
    "spark.sql.catalog.ice.warehouse": f"file:{folder}",
    # With this cache, Spark stops applying an equality delete once its column has been widened.
    "spark.sql.iceberg.executor-cache.enabled": "false",
    "spark.sql.session.timeZone": "UTC",
    "spark.sql.shuffle.partitions": "1",
    "spark.databricks.delta.snapshotPartitions": "1",
}
spark = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
java = spark._jvm.org.apache.iceberg


def expect(name, version, query):
    spark.sql(query).coalesce(1).write.mode("overwrite").parquet(f"{folder}/expected/{name}/{version}")


def write_delta(name, properties):
    table = f"delta.`{folder}/{name}`"
    spark.sql(
        f"""CREATE TABLE {table} USING delta PARTITIONED BY (depot) TBLPROPERTIES ({properties},
        delta.enableDeletionVectors = true, delta.enableTypeWidening = true) AS {ROWS.format(0, 200)}"""
    )
    for step in STEPS:
        spark.sql(step.replace("$T", table))
    for version in (1, 2, 3, 5, 8):
        expect(name, version, f"SELECT * FROM {table} VERSION AS OF {version}")
    expect(name, "current", f"SELECT * FROM {table}")


def record(schema, values):
    made = java.data.GenericRecord.create(schema)
    for column, value in values.items():
        made.setField(column, value)
    return made


def delete_by_equality(name, keys, partition=None):
    """Spark reads equality deletes, and writes none. This writes them with Iceberg's own library."""
    table = java.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, f"ice.{name}")
    schema = table.schema().select(list(keys[0]))
    path = f"{table.location()}/data/equality-{table.currentSnapshot().sequenceNumber()}.parquet"
    spec = table.spec() if partition else table.specs()[0]
    ids = spark.sparkContext._gateway.new_array(spark._jvm.int, len(keys[0]))
    for place, column in enumerate(schema.columns()):
        ids[place] = column.fieldId()
    factory = getattr(java.data, "GenericFileWriterFactory$Builder")(table).equalityFieldIds(ids)
    file = java.encryption.EncryptedFiles.plainAsEncryptedOutput(table.io().newOutputFile(path))
    partition = partition and record(spec.partitionType(), partition)
    writer = factory.equalityDeleteRowSchema(schema).build().newEqualityDeleteWriter(file, spec, partition)
    for key in keys:
        writer.write(record(schema, key))
    writer.close()
    table.newRowDelta().addDeletes(writer.toDeleteFile()).commit()


def write_iceberg(name, format_version):
    table = f"ice.{name}"
    spark.sql(
        f"""CREATE TABLE {table} TBLPROPERTIES ('format-version' = {format_version},
        write.delete.mode = 'merge-on-read', write.update.mode = 'merge-on-read',
        write.delete.granularity = 'partition',
        'write.parquet.row-group-size-bytes' = 1, 'write.parquet.row-group-check-min-record-count' = 60)
        AS {ROWS.format(0, 200)}"""
    )
    spark.sql(f"INSERT INTO {table} {ROWS.format(300, 330)}")
    spark.sql(f"ALTER TABLE {table} ADD PARTITION FIELD depot")
    spark.sql(f"ALTER TABLE {table} ADD PARTITION FIELD days(at)")
    spark.sql(f"INSERT INTO {table} {ROWS.format(330, 360)}")
    delete_by_equality(name, [{"id": 5}, {"id": 331}, {"id": 250}])
    delete_by_equality(name, [{"depot": None, "kg": 2}, {"depot": "a b", "kg": None}])
    delete_by_equality(name, [{"id": 333}, {"id": 334}], {"depot": "a b", "at_day": 20835})
    spark.sql(f"ALTER TABLE {table} CREATE TAG audited")
    spark.sql(f"ALTER TABLE {table} CREATE BRANCH trial")
    for step in STEPS:
        spark.sql(step.replace("$T", table))
    snapshots = [row[0] for row in spark.sql(f"SELECT snapshot_id FROM {table}.snapshots").collect()]
    for version in [*snapshots, "audited", "trial"]:
        expect(name, version, f"SELECT * FROM {table} VERSION AS OF {version!r}")
    expect(name, "current", f"SELECT * FROM {table}")


write_iceberg("iceberg_2", 2)
write_iceberg("iceberg_3", 3)
write_delta("delta_by_name", "delta.columnMapping.mode = 'name'")
write_delta("delta_by_id", "delta.columnMapping.mode = 'id', delta.checkpointPolicy = 'v2'")
spark.sql("CREATE TABLE ice.iceberg_orc TBLPROPERTIES (write.format.default = 'orc') AS SELECT 1 AS n")
spark.sql("CREATE TABLE ice.iceberg_variant TBLPROPERTIES ('format-version' = 3) AS SELECT parse_json('1') AS extra")
spark.sql(f"CREATE TABLE delta.`{folder}/delta_variant` USING delta AS SELECT parse_json('1') AS extra")
with tarfile.open(Path(__file__).with_name("spark.tar.xz"), "w:xz") as archive:
    archive.add(folder, ".", filter=lambda file: None if Path(file.name).match(".*.crc") else file)

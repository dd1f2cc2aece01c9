# Reading Avro through the JSON reader

## The problem

Topics and Debezium's converters use Avro with a schema registry. Such records need all that JSON has: paths, delete flags, nested columns, child tables, and the rule against
renamed fields.

## Options

| Option | Result |
|---|---|
| The library's generic records, then `ValueCaster` | Not built. It allocates each value, and whatever length a record claims. |
| Decode into column vectors | Not built. It would be the fastest, but needs a second copy of the rules above. |
| Write JSON text without objects, and parse that | **Built** (0f59b368). The library parses schemas and decodes integers. |

One node loaded rows of nine columns, which take 44 bytes as Avro and 174 as JSON. These are the last three of five alternating runs, in millions of rows per CPU-second of the
node, without its compilers, on a busy machine.

| | Avro | JSON |
|---|---|---|
| Kafka, one row in each record | 0.42 to 0.45 | 0.59 to 0.62 |
| Pushes of 500,000 rows, without compression | 0.85 to 0.95 | 1.88 to 2.00 |

The guess was that writing the text takes 0.2 µs a row. It takes about 0.7. In the profile of the routine load, it has 39% of the samples, the Kafka consumer 36%, and parsing and
encoding 10%. No method has over 3%: the time is in about 25 short copies for each row, and in formatting digits. Only decoding into vectors would make Avro cheaper than JSON.

## Smaller decisions

| Question | Alternative | Counter-example | Choice |
|---|---|---|---|
| A schema ID that the registry lacks | An invalid row | With a tolerance, a wrong URL skips valid records. | Pause at the record. |
| The cache of schemas | One for each node | A rebuilt registry reuses IDs, and only a restart would forget them. | One for each task. A task that starts during an outage waits. |
| Logical types | The library's | It ignores an annotation that it finds invalid, so a decimal's bytes would load as text. | Read the properties directly. |
| Blocks of a file | `DataFileReader` | It bounds neither a block nor its decompressed size. | Read the framing here, with the codecs' libraries. |
| The size of a Kafka batch | By its bytes | A NULL takes no byte, and its field's name any number. | A transaction ends when the text reaches two chunks. |

Independent testing found four faults, all fixed in ea09ea49. A schema with 2,000 forward references overflowed the stack of the library's parser and ended the node, and one with
backward references took quadratic time. Aliases also renamed fields that a path names, or that a recursive type nests. A double was rounded twice on its way into a FLOAT column.

fastavro's files in all six codecs, and the records of confluent-kafka's `AvroSerializer`, loaded with equal values. The registry was a mock of the documented API, also behind TLS.

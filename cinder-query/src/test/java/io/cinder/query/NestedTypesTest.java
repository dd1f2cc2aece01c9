package io.cinder.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.protocol.membership.FeatureLevel;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedTypesTest {
    private final SimulatedQueryCluster cluster = new SimulatedQueryCluster(1, SimulatedQueryCluster.CONFIG);

    @BeforeEach
    void loadTables() {
        cluster.tables.createTable("""
                CREATE TABLE r (id INT, lines ARRAY<STRUCT<sku STRING, amount DECIMAL(6,2)>>, tags MAP<STRING, INT>,
                  customer STRUCT<tier STRING, visits ARRAY<DATE>>, doc JSON) DISTRIBUTED BY HASH (id) BUCKETS 4""");
        cluster.tables.loadRows(
                "r",
                List.of(
                        List.of(
                                1L,
                                "[{\"sku\":\"A\",\"amount\":4.50},{\"sku\":\"B\",\"amount\":-0.25},null]",
                                "{\"x\":1,\"y\":null}",
                                "{\"tier\":\"gold\",\"visits\":[\"2027-01-08\"]}",
                                "{\"a\":[1.10,null,\"x\"],\"n\":null}"),
                        List.of(2L, "[]", "{}", "{\"tier\":null,\"visits\":null}", "null"),
                        Arrays.asList(3L, null, null, null, null),
                        List.of(
                                4L,
                                "[{\"sku\":\"A\",\"amount\":1.00}]",
                                "{\"x\":2}",
                                "{\"tier\":\"gold\",\"visits\":[]}",
                                "7")));
        cluster.tables.createTable("CREATE TABLE p (sku STRING, title STRING)");
        cluster.tables.loadRows("p", List.of(List.of("A", "apple"), List.of("B", "bread")));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            get_json_string('{"a": {"b": "x\\\\"y"}}', '$.a.b'), get_json_string('{"a": [1.10]}', 'a') => x"y|[1.10]
            get_json_string('{"a', '$.a'), json_valid('{"a'), json_valid(' 1'), try_parse_json('x') => NULL|false|true|NULL
            json_query('{"a.b": [1, 2, 3]}', '$."a.b"[last-1]'), json_extract('[1, 2]', '$[-1]'), '[1, "b"]' -> 1 => 2|2|"b"
            json_query('[{"a": 1}, {"b": 2}, {"a": [3]}]', '$[*].a'), '{"a": 1}' -> '$.*', '[]' -> '$[*]' => [1,[3]]|[1]|NULL
            get_json_int('[9007199254740993]', '$[0]'), get_json_int('["12"]', '$[0]'), get_json_int('[1e2]', '$[0]') => 9007199254740993|12|100
            get_json_int('[1.5]', '$[0]'), get_json_int('["x"]', '$[0]'), get_json_int('[1e30]', '$[0]') => NULL|NULL|NULL
            get_json_double('[1.5]', '$[0]'), get_json_bool('[true]', '$[0]'), get_json_bool('[2]', '$[0]') => 1.5|true|NULL
            CAST(parse_json('{"a": 0.1234567890123456789012}') -> 'a' AS DECIMAL(23,22)) => 0.1234567890123456789012
            CAST(parse_json('"a"') AS STRING), json_string(parse_json('"a"')), json_unquote('"a"'), json_quote('a') => a|"a"|a|"a"
            json_type('1'), json_type('[1.0]', '$[0]'), json_length('{"a": 1}'), json_keys('{"b": 1, "a": 2}') => int|double|1|["b","a"]
            json_object('a', 1.50, 'b', NULL, 'c', [1]), json_array('x', TRUE, DATE '2027-01-08') => {"a":1.50,"b":null,"c":[1]}|["x",true,"2027-01-08"]
            to_json('a'), to_json(NULL), CAST(1 AS JSON), parse_json('{"a": {"b": 1}}').a['b'] => "a"|NULL|1|1
            [1, 2.5, NULL], ARRAY[], array('a'), ARRAY<DATE>['2027-1-8'], [[1], []] => [1.0,2.5,null]|[]|["a"]|["2027-01-08"]|[[1],[]]
            [5, 6][1], [5, 6][-1], [5, 6][0], [5, 6][3], element_at([5, 6], -3), cardinality([5, 6]), size(NULL) => 5|6|NULL|NULL|NULL|2|NULL
            [-9223372036854775807 - 1][1], [12345678901234567890.5][1], [1e0][1], [TRUE][1] => -9223372036854775808|12345678901234567890.5|1.0|true
            array_contains([1, 2], 2.0), array_contains([1, 2], 1.5), array_contains([1, NULL], NULL), array_position(['a', 'b'], 'b') => true|false|true|2
            array_contains([TIMESTAMP '2027-01-08 00:00:00'], '2027-01-08'), array_contains([], 1), array_contains(NULL, 1) => true|false|NULL
            array_sort([10, NULL, 9]), array_distinct([2, 1, 2]), array_remove([1, 2, 1], 1), array_append([1], NULL) => [null,9,10]|[2,1]|[2]|[1,null]
            array_sum([1.5, NULL, 2]), array_avg([1, 2]), array_min(['b', 'a']), array_max([9, 10]), array_sum([]) => 3.5|1.5|a|10|NULL
            array_slice([1, 2, 3], 2), array_slice([1, 2, 3], -2, 1), array_slice([1], 5), array_concat([1], [], [2.5]) => [2,3]|[2]|[]|[1.0,2.5]
            array_join([1, NULL, 2], '-'), array_join(['a', NULL], '-', '?'), split('a,,b,', ','), split('é!', '') => 1-2|a-?|["a","","b",""]|["é","!"]
            array_max(CAST('[1, "NaN"]' AS ARRAY<DOUBLE>)), array_sum(CAST('["Infinity"]' AS ARRAY<FLOAT>)), get_json_double('"NaN"', '$') => NaN|Infinity|NaN
            reverse([1, [2][1], NULL]), concat([1], [2]), length(CAST([1] AS STRING)) => [null,2,1]|[1,2]|3
            arrays_overlap([1, 2], [2.0]), array_contains_all([1, 2], [2, 3]) => true|false
            map(1, 'a', 2, NULL), map{'a': 1}, {'a': [1]}, map(), map_from_arrays([1], [2]) => {"1":"a","2":null}|{"a":1}|{"a":[1]}|{}|{"1":2}
            map(1, 'a')[1], map(2, 'a')[1.5], map(1, 'a')['1'], map(1.5, 'a')[1.50], map('"', 1)['"'], map(TRUE, 1)[2] => a|NULL|a|a|1|NULL
            map_keys(map(1, 'a')), map_values(map(1, 'a')), map_contains_key(map(1, NULL), 1), map_size(map(1, 2)) => [1]|["a"]|true|1
            named_struct('a', 1, 'B', 'x'), ROW(1, 'x'), {1, 'x'}.col2, struct_element(struct(1, 2), 2) => {"a":1,"B":"x"}|{"col1":1,"col2":"x"}|x|2
            CAST(ROW(1, 2) AS STRUCT<a STRING, b DECIMAL(3,1)>), CAST('[1.5, "2"]' AS ARRAY<INT>), CAST([1] AS STRING) => {"a":"1","b":2.0}|[2,2]|[1]
            COALESCE(NULL, [1], [2.5]), IF(FALSE, [1], '[ 2 ]'), CAST(parse_json('null') AS ARRAY<INT>) => [1.0]|[2]|NULL
            """)
    void computesExpression(String expressions, String expected) {
        assertThat(cluster.queryRows("SELECT " + expressions)).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT doc, doc -> '$.n', doc ->> '$.n', json_exists(doc, '$.n'), doc -> '$.m' FROM r WHERE id > 0 ORDER BY id => {"a":[1.10,null,"x"],"n":null}|null|NULL|true|NULL; null|NULL|NULL|false|NULL; NULL|NULL|NULL|NULL|NULL; 7|NULL|NULL|false|NULL
            SELECT customer.tier, db.r.customer.visits[1], r.lines[2].amount, tags['x'] FROM r WHERE id = 1 => gold|2027-01-08|-0.25|1
            SELECT customer.tier, COUNT(lines), COUNT(*) FROM r GROUP BY customer.tier ORDER BY 1 => NULL|1|2; gold|2|2
            SELECT id, l.sku, n FROM r, UNNEST(lines) WITH ORDINALITY AS t(l, n) ORDER BY id, n => 1|A|1; 1|B|2; 1|NULL|3; 4|A|1
            SELECT id, l.sku, ordinality FROM r LEFT JOIN UNNEST(lines) WITH ORDINALITY l ON TRUE WHERE id > 1 ORDER BY id => 2|NULL|NULL; 3|NULL|NULL; 4|A|1
            SELECT id, l.sku FROM r LEFT JOIN UNNEST(lines) l ON l.amount < 0 ORDER BY id => 1|B; 2|NULL; 3|NULL; 4|NULL
            SELECT id, unnest.sku FROM r CROSS JOIN LATERAL unnest(lines) WHERE unnest.amount = 1 => 4|A
            SELECT id, pos, l.sku FROM r LATERAL VIEW OUTER posexplode(lines) t AS pos, l WHERE id > 2 ORDER BY id => 3|NULL|NULL; 4|0|A
            SELECT k, v, c FROM r LATERAL VIEW explode_map(tags) t AS k, v LATERAL VIEW explode_split('a,b', ',') u AS c WHERE id = 4 ORDER BY c => x|2|a; x|2|b
            SELECT k, SUM(v) FROM r, UNNEST(tags) t(k, v) GROUP BY k ORDER BY k => x|3; y|NULL
            SELECT * FROM UNNEST([1, 2], ['a']) t(a, b) => 1|a; 2|NULL
            SELECT e, e IS NULL FROM r, UNNEST(doc -> 'a') t(e) => 1.10|false; null|false; "x"|false
            SELECT t.key, t.value FROM r, LATERAL json_each(doc) t => a|[1.10,null,"x"]; n|null
            SELECT SUM(e) FROM r LATERAL VIEW explode_json_array_int('[1, 2]') t AS e => 12
            SELECT title, SUM(l.amount) FROM r, UNNEST(lines) l JOIN p ON p.sku = l.sku GROUP BY title ORDER BY 1 => apple|5.50; bread|-0.25
            SELECT id FROM r WHERE EXISTS (SELECT 1 FROM UNNEST(lines) l WHERE l.sku = 'B') => 1
            SELECT id, (SELECT SUM(l.amount) FROM UNNEST(r.lines) l) FROM r ORDER BY id => 1|4.25; 2|NULL; 3|NULL; 4|1.00
            SELECT id, (SELECT COUNT(*) FROM p WHERE p.sku < l.sku) FROM r, UNNEST(lines) l WHERE l.amount < 2 ORDER BY id => 1|1; 4|0
            SELECT (SELECT tags FROM r WHERE id = 4), MAX_BY(tags, id), ANY_VALUE([1]) FROM r => {"x":2}|{"x":2}|[1]
            SELECT ARRAY_AGG(tags['x'] ORDER BY id DESC), ARRAY_AGG(DISTINCT customer.tier ORDER BY customer.tier), ARRAY_AGG(tags) FILTER (WHERE id = 3), ARRAY_AGG(id) FILTER (WHERE id = 0) FROM r => [2,null,null,1]|[null,"gold"]|[null]|NULL
            SELECT x FROM (SELECT 1 n, [1] x UNION ALL SELECT 2, [2.5] UNION ALL SELECT 3, NULL) u ORDER BY n => [1.0]; [2.5]; NULL
            SELECT array < 2 FROM (SELECT 1 array) t WHERE array < array + 1 => true
            """)
    void answersQuery(String sql, String expectedRows) {
        assertThat(String.join("; ", cluster.queryRows(sql))).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT id FROM r WHERE doc -> 'a' = 1 => type JSON is not supported in a comparison
            SELECT 1 FROM r a JOIN r b USING (tags) => type MAP is not supported in a comparison
            SELECT id FROM r WHERE lines IN (SELECT lines FROM r) => type ARRAY is not supported
            SELECT lines FROM r GROUP BY lines => type ARRAY is not supported in GROUP BY
            SELECT DISTINCT customer FROM r => type STRUCT is not supported in GROUP BY, DISTINCT
            SELECT id FROM r ORDER BY doc => type JSON is not supported in ORDER BY
            SELECT RANK() OVER (PARTITION BY doc) FROM r => PARTITION BY
            SELECT MAX(doc) OVER () FROM r => not supported in MAX
            SELECT COUNT(DISTINCT doc) FROM r => not supported in COUNT(DISTINCT)
            SELECT MIN(doc) FROM r => not supported in MIN
            SELECT SUM(doc) FROM r => not supported in SUM
            SELECT MAX_BY(id, doc) FROM r => not supported in MAX_BY
            SELECT doc + 1 FROM r => not supported in '+'
            SELECT GREATEST(lines, lines) FROM r => not supported in greatest
            SELECT doc FROM r UNION SELECT doc FROM r => not supported in UNION
            SELECT array_sort(lines) FROM r => type STRUCT is not supported in the elements of array_sort
            SELECT length(lines) FROM r => type ARRAY is not supported in function 'length'
            SELECT concat_ws(',', lines) FROM r => must be of type ARRAY
            SELECT customer.city FROM r => Field 'city' not found
            SELECT id.x FROM r => Cannot read field 'x'
            SELECT r.absent.x FROM r => Column 'absent' not found in table 'r'
            SELECT 1 FROM r, UNNEST(id) => UNNEST needs an ARRAY
            SELECT 1 FROM r, UNNEST(doc) => UNNEST needs a JSON array
            SELECT UNNEST(lines) FROM r => allowed only in FROM
            SELECT array_map(x -> x + 1, [1]) => Lambda functions are not supported
            SELECT doc -> '$.a[' FROM r WHERE id = 0 => Invalid JSON path
            SELECT get_json_string('{"a": 1, "a": 2}', 'a') => duplicate key 'a'
            SELECT parse_json('{') => malformed JSON
            SELECT map(1, 2, 1, 3) => duplicate key '1'
            SELECT json_object(NULL, 1) => a key other than NULL
            SELECT CAST(['abc'] AS ARRAY<CHAR(2)>) => at $[0]: too long
            SELECT CAST([1] AS INT) => Cannot convert type=ARRAY<INT> to type=INT
            SELECT COALESCE([1], 1) => No type holds
            SELECT split(LPAD('', 400000, 'x'), '') => exceeds maxLength
            """)
    void refusesQuery(String sql, String expectedMessage) {
        assertThatThrownBy(() -> cluster.queryRows(sql)).hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesToStoreNullForAnInvalidValue() {
        for (String expression : List.of("get_json_int('[1.5]', '$[0]')", "get_json_string('{', '$.a')")) {
            assertThatThrownBy(() -> cluster.queryRows(
                            "SELECT " + expression, SimulatedQueryCluster.createInsertSession(Set.of())))
                    .hasMessageContaining("type=");
        }
    }

    @Test
    void reducesUnnestedRowsOnTheReplicas() {
        String lines = IntStream.range(0, 5_000)
                .mapToObj(line -> "{\"sku\":\"%s\",\"amount\":0.01}".formatted(line % 5 == 0 ? "A" : "B"))
                .collect(Collectors.joining(",", "[", "]"));
        cluster.tables.loadRows(
                "r",
                LongStream.range(10, 30)
                        .mapToObj(id -> Arrays.asList(id, lines, null, null, null))
                        .toList());
        String sql = """
                SELECT title, SUM(l.amount), MAX(n) FROM r, UNNEST(lines) WITH ORDINALITY t(l, n) JOIN p ON p.sku = l.sku
                WHERE id >= 10 GROUP BY title ORDER BY 1""";

        assertThat(cluster.queryRows(sql)).containsExactly("apple|200.00|4996", "bread|800.00|5000");
        assertThat(cluster.listGatheredRowCounts(sql, "r")).singleElement().matches(rowCount -> rowCount <= 16);
        assertThat(cluster.queryRows("EXPLAIN " + sql))
                .anyMatch(line -> line.contains("columns=[id, lines] conditions=[>="));
    }

    /// Without that, each batch would copy the array 4,096 times, and exceed the memory of a query.
    @Test
    void computesAFunctionOfARepeatedDocumentOnce() {
        String document = "{\"a\":[" + "1,".repeat(99_999) + "1]}";
        cluster.tables.loadRows("r", List.of(Arrays.asList(5L, null, null, null, document)));

        assertThat(
                        cluster.queryRows(
                                "SELECT SUM(json_length(doc, 'a')), MIN(LENGTH(doc)), MAX(get_json_int(CAST(doc AS STRING), '$.a[last]')) FROM r, UNNEST(doc -> 'a') WHERE id = 5"))
                .containsExactly("10000000000|200007|1");
    }

    @Test
    void countsTheValuesOfExactPercentilesOnTheReplicas() {
        cluster.tables.createTable("CREATE TABLE t (id INT)");
        cluster.tables.loadRows(
                "t", LongStream.range(0, 10_000).mapToObj(List::of).toList());
        String sql = "SELECT MEDIAN(id DIV 1000), PERCENTILE_DISC(id DIV 1000, 0.7), COUNT(*), NDV(id % 3) FROM t";

        assertThat(cluster.queryRows(sql)).containsExactly("4.5|6|10000|3");
        assertThat(cluster.listGatheredRowCounts(sql, "t")).singleElement().matches(rowCount -> rowCount <= 160);
        assertThat(cluster.queryRows("""
                SELECT PERCENTILE(id, 0.25), PERCENTILE_CONT(1) WITHIN GROUP (ORDER BY id), MEDIAN(DISTINCT LEAST(id, 2)),
                  MEDIAN(id) FILTER (WHERE id < 0), PERCENTILE_DISC(CONCAT('a', id), 0) FROM t""")).containsExactly("2499.75|9999.0|1.0|NULL|a0");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT MD5(sku) FROM p => MD5
            SELECT TIME_SLICE(NOW(), INTERVAL 1 DAY) FROM p => TIME_SLICE
            SELECT 1 FROM p WHERE sku ->> '$.a' = 'x' => GET_JSON_STRING
            SELECT CAST(sku AS JSON) FROM p => Type JSON
            SELECT 1 FROM p, UNNEST(NULL) => UNNEST
            SELECT ROW(1, sku) FROM p => STRUCT
            SELECT PERCENTILE(1, 0.5) FROM p => PERCENTILE
            SELECT sku FROM p QUALIFY ROW_NUMBER() OVER () = 1 => QUALIFY
            SELECT (SELECT COUNT(*) FROM p GROUP BY CUBE (sku) LIMIT 1) => CUBE
            SELECT sku FROM p GROUP BY GROUPING SETS (sku, ()) => GROUPING SETS
            """)
    void refusesAddedSyntaxUntilTheUpgradeIsFinalized(String sql, String expectedName) {
        cluster.tables.setFeatureLevel(FeatureLevel.LEVEL_3);
        assertThatThrownBy(() -> cluster.queryRows(sql)).hasMessageStartingWith(expectedName + " needs featureLevel=4");
        assertThat(cluster.queryRows(
                        "SELECT UPPER(sku) FROM p WHERE ROW(sku, 1) IN (ROW('A', 1)) GROUP BY ROLLUP (sku)"))
                .containsExactly("A", "NULL");
    }
}

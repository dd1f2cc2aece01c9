package io.cinder.query;

import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/// Generates queries that mean the same in Cinder and DuckDB, by expanding the `{symbol}`s of a grammar.
final class QueryGenerator {
    /// Tables `t` and `u` both have these columns. `id` is unique.
    static final String COLUMNS =
            "id INT NOT NULL, k INT, big BIGINT, amount DECIMAL(12,2), wide DECIMAL(30,4), f DOUBLE, s VARCHAR(20), d DATE, ts DATETIME, flag BOOLEAN";

    static final List<String> TEMPLATES = """
            SELECT * FROM t WHERE {condition}
            SELECT id, {number}, {string}, {time}, {condition} FROM t
            SELECT COUNT(*) FROM t WHERE {condition} AND {condition}
            SELECT {aggregate}, {aggregate}, {aggregate} FROM t WHERE {condition}
            SELECT {column}, {any}, {aggregate}, {aggregate} FROM t WHERE {condition} GROUP BY 1, 2
            SELECT {any} AS g, SUM(amount) AS total FROM t GROUP BY g HAVING COUNT(*) > {small} ORDER BY total DESC, g LIMIT 5
            SELECT k + 1, COUNT(*) / COUNT(s) IS NULL OR COUNT(s) = 0 FROM t WHERE {condition} GROUP BY k + 1
            SELECT DISTINCT {column}, {any} FROM t WHERE {condition}
            SELECT id, {any} FROM t WHERE {condition} ORDER BY {column} {direction}, {column}, id LIMIT {small} OFFSET {small}
            SELECT s FROM t ORDER BY {column} {direction}, id
            SELECT t.id, u.id FROM t {join} u ON {correlation} AND t.id < 40 WHERE {joinFilter}
            SELECT a.x, COUNT(b.y), SUM(b.y) FROM (SELECT {column} x, k FROM t WHERE {condition}) a {join} (SELECT {integer} y, k FROM u) b ON a.k = b.k GROUP BY a.x
            SELECT k, COUNT(*) FROM t {join} u USING (k) GROUP BY k
            SELECT COUNT(*), MAX(u.s) FROM t, u WHERE {correlation} AND {joinFilter}
            SELECT id FROM t WHERE {integer} {not} IN (SELECT {integer} FROM u WHERE {condition})
            SELECT id, s {not} IN (SELECT s FROM u WHERE {condition}) FROM t
            SELECT id FROM t WHERE k {not} IN (SELECT u.k FROM u WHERE {correlation} AND {condition})
            SELECT id FROM t WHERE {not} EXISTS (SELECT 1 FROM u WHERE {correlation} AND {condition})
            SELECT id, EXISTS (SELECT * FROM u WHERE {correlation}) FROM t WHERE {condition} OR EXISTS (SELECT 1 FROM u WHERE {condition})
            SELECT id FROM t WHERE {number} > (SELECT MIN({number}) FROM u WHERE {condition})
            SELECT id, (SELECT {aggregate} FROM u WHERE {correlation}) FROM t
            SELECT id FROM t WHERE (SELECT COALESCE(SUM(u.k), 0) + COUNT(*) FROM u WHERE {correlation}) {comparison} {small}
            SELECT id, (SELECT u.id FROM u WHERE {correlation} ORDER BY u.amount, u.id LIMIT 1) FROM t ORDER BY id
            SELECT {number}, s FROM t WHERE {condition} {setOperation} SELECT {number}, s FROM u
            WITH g AS (SELECT k, SUM(amount) total FROM t WHERE {condition} GROUP BY k) SELECT * FROM g WHERE total >= (SELECT MAX(total) FROM g) OR k > {small}
            SELECT id, {window} OVER (PARTITION BY {column} ORDER BY {column} {direction}, id {frame}) FROM t ORDER BY id
            SELECT id, {ranking} OVER (ORDER BY {column} {direction}), SUM(k) OVER (PARTITION BY k % 2) FROM t ORDER BY id
            SELECT * FROM (SELECT k, s, RANK() OVER (PARTITION BY k ORDER BY SUM(amount) DESC) r FROM t GROUP BY k, s) x WHERE r < 3 AND s > {text} ORDER BY k, s
            SELECT id, NTILE({small} * {small} + 1) OVER (PARTITION BY {column} ORDER BY {column} {direction}, id) FROM t ORDER BY id
            SELECT k, GROUP_CONCAT({string}, {text} ORDER BY {column} DESC, id), GROUP_CONCAT({integer} ORDER BY id) FROM t WHERE {condition} GROUP BY k ORDER BY k
            SELECT k, GROUP_CONCAT(DISTINCT s ORDER BY s), {aggregate} FROM t WHERE {condition} GROUP BY k ORDER BY k
            SELECT t.id, u.id FROM u {join} t ON {correlation} AND u.id < 20 WHERE {joinFilter}
            SELECT v.id, u.s, t.id FROM u v, u, t WHERE {correlation} AND v.k = t.k AND v.id < u.id AND {joinFilter}
            SELECT v.id, u.id, t.id FROM u {join} t ON t.k = u.k {join} u v ON v.id = t.id + u.id
            SELECT t.id, u.id FROM u {join} t ON (t.k = u.k AND t.id < u.id) OR (u.k = t.k AND t.s = u.s)
            SELECT k, MAX_BY({column}, id), MIN_BY({column}, CONCAT('a', id)) FILTER (WHERE {condition}), MAX(id) FROM t GROUP BY k
            SELECT MIN_BY({column}, CAST(50 - id AS DOUBLE)), MAX_BY(ts, ts), COUNT(DISTINCT s) FROM t WHERE {condition}
            SELECT k, s, GROUPING(s, k), COUNT(DISTINCT d), SUM(k) FROM t WHERE {condition} GROUP BY ROLLUP (k, s)
            SELECT {column} x, id % 3 y, COUNT(*) FROM t WHERE {condition} GROUP BY ROLLUP (y, x)
            SELECT * FROM (SELECT s, k, COUNT(*) c FROM t WHERE {condition} GROUP BY ROLLUP (s, k)) x WHERE k IS NULL
            SELECT COUNT(*) FROM (SELECT k FROM t WHERE {condition} GROUP BY ROLLUP (k, s), d) x
            SELECT k, COUNT(*) FROM t WHERE id < 0 GROUP BY ROLLUP (k)
            SELECT k, s, d, GROUPING(k, s), COUNT(*), SUM(k) FROM t WHERE {condition} GROUP BY CUBE (k, s), d
            SELECT k, s, GROUPING(s), COUNT(DISTINCT d) FROM t WHERE {condition} GROUP BY GROUPING SETS ((k, s), s, ()) HAVING k IS NULL OR k > {small}
            SELECT * FROM (SELECT k, s, COUNT(*) c FROM t WHERE {condition} GROUP BY GROUPING SETS ((k), (s))) x WHERE s {comparison} {text}
            SELECT id, {column} FROM t WHERE {condition} QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY {column} {direction}, id) {comparison} {small} ORDER BY id
            SELECT DISTINCT k, RANK() OVER (PARTITION BY s ORDER BY k) n FROM t QUALIFY n < {small} AND {condition} ORDER BY k, n
            SELECT k, s, COUNT(*) FROM t GROUP BY k, s QUALIFY RANK() OVER (PARTITION BY k ORDER BY SUM(amount) DESC) <= 2 ORDER BY k, s
            SELECT id FROM t QUALIFY COUNT(*) OVER (PARTITION BY k) > {small} AND k IN (SELECT k FROM u WHERE id < 20)
            SELECT id, MD5(s), SHA1(s), SPLIT_PART(CONCAT(COALESCE(s, 'x'), 'aaab'), 'aa', id % 3 + 1), SPLIT_PART(s, 'a', -1 - id % 3), REGEXP_EXTRACT(s, '(a|b)(.)?', 2) FROM t
            SELECT t.id, u.id FROM t {join} u ON t.k = u.k AND ((t.s {comparison} {text} AND {joinFilter}) OR (t.id < 20 AND u.id {comparison} {small}))
            SELECT * FROM (SELECT id, s, wide, ROW_NUMBER() OVER (PARTITION BY {column}, {condition} ORDER BY {column} {direction}, id) n FROM t) x WHERE n {comparison} {small} ORDER BY id
            SELECT * FROM (SELECT t.id, u.s, ROW_NUMBER() OVER (ORDER BY u.s, u.id, t.id) n FROM t {join} u ON {correlation}) x WHERE n < {small} ORDER BY n
            SELECT t.id, u.id FROM t {join} u ON {correlation} WHERE {joinFilter} ORDER BY u.s {direction}, 1, 2 LIMIT {small} OFFSET {small}
            """.lines().toList();

    private static final int MAX_DEPTH = 3;
    private static final Pattern SYMBOL = Pattern.compile("\\{(\\w+)}");

    /// Each line has a symbol and then alternatives. Beyond the maximum depth only a symbol's first line is used.
    private static final Map<String, List<List<String>>> GRAMMAR =
            """
            small; 0; 1; 2; 3; 7
            text; 'a'; ''; 'ab'; 'a '; 'é'; '日本'; '😀'; '～'
            not; ; NOT
            comparison; =; <>; <; <=; >; >=
            direction; ASC; DESC; ASC NULLS LAST; DESC NULLS FIRST
            column; k; big; amount; wide; f; s; d; ts; flag
            join; JOIN; LEFT JOIN; RIGHT JOIN; FULL JOIN
            setOperation; UNION; UNION ALL; INTERSECT; EXCEPT
            correlation; t.k = u.k; t.s = u.s AND t.flag = u.flag; t.id = u.id + 1; t.wide = u.wide; t.f = u.f; t.amount = u.k
            correlation; t.k < u.k; t.s IS NOT DISTINCT FROM u.s; (t.k = u.k OR t.s = u.s); t.d = u.ts; COALESCE(t.k, 1) = u.k
            joinFilter; TRUE; u.k > 0; t.s IS NULL; u.id IS NULL; (t.k = 1 OR u.k = 2); COALESCE(u.k, 0) = 0
            integer; k; id
            integer; ({integer} + {integer}); ({integer} * {small}); (-{integer}); ({integer} % 3); ABS({integer}); COALESCE({integer}, {small}); NULLIF({integer}, {small}); CHAR_LENGTH({string}); MONTH({time}); EXTRACT(DAY FROM {time}); INSTR({string}, {text}); CASE WHEN {condition} THEN {integer} END
            number; amount; k; wide; big
            number; {integer}; (amount * {integer}); (wide - {number}); (amount + 0.005); ROUND(amount, 1); FLOOR(amount); IF({condition}, {number}, 1.5); CAST(amount AS DECIMAL(20,1)); CAST(amount AS BIGINT)
            string; s
            string; UPPER({string}); TRIM({string}); SUBSTRING({string}, 2, {small}); LEFT({string}, {small}); RIGHT({string}, {small}); REPLACE({string}, 'a', {text}); COALESCE({string}, {text}); CAST({integer} AS VARCHAR); CASE k WHEN 1 THEN {text} WHEN 2 THEN 'long' ELSE {string} END
            time; ts; d
            time; CAST({time} AS DATE); date_trunc('{unit}', {time}); ({time} + INTERVAL {small} {unit}); ({time} - INTERVAL {small} {unit})
            unit; second; hour; day; week; month; quarter; year
            instant; DATE '2027-01-31'; DATE '1969-12-31'; TIMESTAMP '2027-02-01 00:00:00'; TIMESTAMP '2027-01-31 23:59:59.999999'
            any; {number}; {string}; {time}; (f * 2); ({condition})
            condition; flag; k {comparison} {small}; s {comparison} {text}; ts {comparison} {instant}; d {comparison} {instant}; f {comparison} 0; k {not} IN (1, 3, {small}); (k = {small} AND s = {text})
            condition; {number} {comparison} {number}; {number} {comparison} 1.5; big {comparison} 9223372036854775807; {string} {comparison} {string}; {time} {comparison} {instant}; {any} IS {not} NULL; {number} {not} BETWEEN -1 AND {small}; {string} {not} LIKE '%a_'; s LIKE '_'; k {not} IN (2, NULL); s {not} IN ({text}, {text}, 'A', 'x'); {number} {not} IN (0, 1, 2, 1.5, -1)
            condition; ({condition} AND {condition}); ({condition} OR {condition}); (NOT ({condition})); (({condition}) IS {not} TRUE)
            aggregate; COUNT(*); COUNT({any}); COUNT(DISTINCT {any}); SUM({number}); SUM(DISTINCT {number}); SUM(f); AVG({integer}); MIN({any}); MAX({any}); COUNT(*) FILTER (WHERE {condition})
            ranking; RANK(); DENSE_RANK(); SUM(amount); COUNT(*)
            window; SUM({number}); COUNT(s); MIN(s); MAX(ts); AVG(k); FIRST_VALUE(s); LAST_VALUE(k); LAG(s); LEAD(k, 2, -1)
            frame; ; ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING; ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING
            """.lines().map(line -> List.of(line.split("; "))).collect(Collectors.groupingBy(List::getFirst));

    private final Random random;

    QueryGenerator(Random random) {
        this.random = random;
    }

    String generateQuery(String template) {
        return expandSymbols(template, 0);
    }

    List<Object> generateRow(long id) {
        return Arrays.asList(
                id,
                pickValue(DataType.INT, "-2", "-1", "0", "1", "2", "3", "7"),
                pickValue(DataType.BIGINT, "0", "1", "-1", "9223372036854775807", "-9223372036854775808"),
                pickValue(
                        DataType.ofDecimal(12, 2), "0", "1", "1.5", "-0.05", "2.45", "9999999999.99", "-9999999999.99"),
                pickValue(
                        DataType.ofDecimal(30, 4),
                        "0",
                        "1.5",
                        "-0.0001",
                        "1844674407370955.1616",
                        "-" + "9".repeat(26)),
                pickValue(DataType.DOUBLE, "0.0", "-0.0", "0.25", "-1.5", "1e9"),
                pickValue(DataType.STRING, "", "a", "A", "a ", "ab", "bab", "é", "日本", "😀", "～"),
                pickValue(
                        DataType.DATE,
                        "1969-12-31",
                        "2027-01-31",
                        "2027-02-01",
                        "2028-02-29",
                        "1000-01-01",
                        "9900-12-31"),
                pickValue(
                        DataType.DATETIME,
                        "1969-12-31 23:59:59.5",
                        "2027-01-31 23:59:59.999999",
                        "2027-02-01 00:00:00",
                        "2027-02-14 12:30:00.000001"),
                pickValue(DataType.BOOLEAN, "true", "false"));
    }

    private Object pickValue(DataType type, String... texts) {
        int index = random.nextInt(texts.length + 1);
        return index == texts.length ? null : Values.parseValue(type, texts[index]);
    }

    private String expandSymbols(String text, int depth) {
        return SYMBOL.matcher(text).replaceAll(symbol -> {
            List<List<String>> lines = GRAMMAR.get(symbol.group(1));
            List<String> line = lines.get(depth >= MAX_DEPTH ? 0 : random.nextInt(lines.size()));
            return expandSymbols(line.get(random.nextInt(1, line.size())), depth + 1);
        });
    }
}

"""The grammar's forms for names that DataFusion would confuse, and for windows and grouping sets over groups."""

PLANNING = {
    # Subqueries that will get no alias. Some of their columns are computed, and some are a table's own.
    "bare": """2* <few>; (SELECT id + 1 AS id, k, -m AS m FROM <few>); (SELECT * FROM <few> WHERE k <compare> <digit>);
        (SELECT DISTINCT id % 5 AS id, k, m FROM u); (SELECT id, max(k) OVER (PARTITION BY m) AS k, m FROM <few>)""",
    "word": "id; k; m",
    "free": "SELECT <word> FROM <bare>; SELECT <word> FROM v WHERE <word> <compare> <digit>; SELECT <n:b> FROM <few> b",
    "free total": """SELECT max(<word>) FROM <table>; SELECT min(<word>) AS <word> FROM <bare>;
        SELECT k FROM u ORDER BY id LIMIT 1""",
    "free test": """2* <word> <not> IN (<free>); <not> EXISTS (<free>); <word> <order> <quantifier> (<free>);
        2* <word> <order> (<free total>)""",
    "any test": "3* <free test>; <not> EXISTS (SELECT 1 FROM v b WHERE b.k = <n:a>)",
    "clashing": """3* SELECT id, k FROM <bare> WHERE <free test>; SELECT id, <free test> AS k FROM <bare>;
        SELECT k, sum(m) AS m FROM <bare> GROUP BY k HAVING k <not> IN (<free>);
        SELECT id, k FROM (SELECT id, k FROM <bare> WHERE <free test> OR m = 1) WHERE k <not> IN (<free>);
        SELECT a.id, a.k FROM <bare>, <few> a; SELECT a.id, x FROM (SELECT k + 1 AS x, m + 1 AS m FROM <bare>)
            <join> <few> a ON x = <n>;
        SELECT count(*) AS id FROM <bare>, <bare>; SELECT k FROM <bare> <join> <bare> USING (k);
        2* SELECT id FROM <few> a WHERE <not> EXISTS (SELECT 1 FROM <bare> WHERE <word> = <n:a>);
        SELECT id, (SELECT max(<word>) FROM <bare> WHERE <word> <order> <n:a>) AS k FROM <few> a;
        SELECT x, m FROM (SELECT k + 1 AS x, m + 1 AS m FROM <bare>)
            WHERE x <order> (SELECT max(<word>) FROM <bare> WHERE <word> = x);
        SELECT <word> + 1 AS <word> FROM <bare> ORDER BY id, k, m; SELECT sum(<word>) AS <word> FROM <bare> GROUP BY k;
        SELECT id FROM <few> k WHERE <not> EXISTS (SELECT 1 FROM <few> b WHERE <n:b> = <n:k>);
        SELECT m.id, (SELECT count(*) FROM <bare> WHERE <word> <order> <n:m>) AS n FROM <few> m;
        SELECT s.id, s.k FROM <table> s WHERE s.k <not> IN (SELECT k FROM v WHERE m <order> <n:s>);
        SELECT x.id, x.m + 1 AS y FROM <few> x
            WHERE <not> EXISTS (SELECT 1 FROM (SELECT k + 1 AS x FROM <few> b) q WHERE x = <n:x> AND x <order> y);
        2* SELECT count(*) FILTER (<any test>) AS x, count(*) FILTER (<any test>) AS y FROM <few> a;
        2* SELECT k, sum(m + (<free total>)) AS x, sum(m + (<free total>)) AS y FROM <few> a GROUP BY k;
        SELECT sum((<any test>)::INTEGER) AS x FROM <few> a HAVING sum((<any test>)::INTEGER) <order> <digit>;
        2* SELECT <free test> AS x, <free test> AS y, count(*) AS n FROM <few> a GROUP BY <both keys>;
        SELECT (<free total>) AS x, (<free total>) AS y, max(k) AS n FROM u GROUP BY <both keys>;
        SELECT id, max(k + (<free total>)) OVER () AS x, max(k + (<free total>)) OVER () AS y FROM <bare>""",
    "both keys": "1, 2; x, y; ALL",
    "measure": "count(*); sum(m); sum(d); count(s); max(m); sum(m) + (SELECT count(*) FROM v); count(DISTINCT m)",
    "groups": """3* SELECT k, m % 3 AS j, <measure> AS n FROM <table> a <where> GROUP BY 1, 2;
        SELECT k, id AS j, <measure> AS n FROM <table> a GROUP BY ROLLUP (k, id) HAVING count(*) <order> <digit>;
        SELECT a.k, b.m AS j, sum(a.m) AS n FROM t a <join> <few> b ON a.k = b.k GROUP BY 1, 2""",
    "over groups": """2* SELECT k, j, n, rank() OVER (PARTITION BY k ORDER BY n <direction>) AS x FROM (<groups>) q;
        SELECT k, j, n, sum(n) OVER (PARTITION BY k) AS x FROM (<groups>) q;
        SELECT k, j, n FROM (<groups>) q QUALIFY rank() OVER (PARTITION BY j ORDER BY n, k) <= 2;
        SELECT q.k, j, n, count(*) OVER (PARTITION BY b.m) AS x FROM (<groups>) q <join> v b ON q.k = b.k;
        3* WITH c AS (SELECT k, j, n, rank() OVER (PARTITION BY k ORDER BY j) AS x FROM (<groups>) q)
            SELECT a.k, a.j, a.n, b.n AS y, e.n AS z FROM c a <join> c b ON a.k = b.k AND a.x = b.x + 1
            <join> c e ON a.k = e.k AND a.x = e.x - 1;
        2* WITH c AS (<groups>) SELECT k, j, sum(n) OVER (PARTITION BY k) AS x FROM c a
            WHERE <not> EXISTS (SELECT 1 FROM c b WHERE b.k = a.k AND b.n <order> a.n)
            <connective> n <order> (SELECT max(n) FROM c);
        2* SELECT k, m, grouping(k) AS x, <aggregate> AS y, <measure> AS n FROM t a GROUP BY <sets of keys>;
        SELECT b.s, a.k, <aggregate> AS y FROM t a LEFT JOIN v b ON a.k = b.id GROUP BY CUBE (b.s, a.k)""",
    "sets of keys": "ROLLUP (k, m); CUBE (m, k); GROUPING SETS ((k), (m), (k), ())",
}

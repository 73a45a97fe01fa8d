"""The grammar's forms for the planner: queries nested in one another, over tables that share their columns' names.

Values are small integers, so that conditions often hold and often meet a NULL. The outer table is `a`, a subquery's
are `b` and `c`, and that of a subquery within it is `e`. Derived tables give their columns the tables' own names.
"""

NESTING = {
    "n": "4* @k; 3* @m; 4* @id; @k + 1; @id % 4; coalesce(@k, 0); @m - @k",
    "few": """3* (SELECT id, k, m, s, d FROM v); 6* (SELECT id, k, m, s, d FROM <table> WHERE id < 14);
        2* (SELECT k AS id, id AS m, m AS k, s, d FROM u WHERE id < 9);
        (SELECT k, count(*) AS id, max(m) AS m, min(s) AS s, min(d) AS d FROM <table> GROUP BY k);
        (SELECT count(*) AS id, max(k) AS k, min(m) AS m, min(s) AS s, min(d) AS d FROM <table> WHERE id < <digit>);
        (SELECT g.k, h.m, count(*) AS id, min(s) AS s, min(d) AS d
            FROM (SELECT k FROM v GROUP BY k) g JOIN v h ON h.m > g.k GROUP BY g.k, h.m);
        (SELECT id, k, m, s, d FROM <table> ORDER BY m + k DESC, id LIMIT 8);
        (SELECT id, k, m, s, d FROM v UNION ALL SELECT k, m, id, s, d FROM u WHERE id < 5)""",
    "outer": "5* <few>; u",
    "digit": "0; 1; 2; 3; 5",
    "order": "<; <=; >; >=; <>; =",
    "own": "<n> <compare> <digit>; <n> IS <not> NULL; <n> <compare> <n>",
    "link": """6* <n:b> = <n:a>; 3* b.k = a.k; 3* b.id = a.id; 3* <n:b> <compare> <n:a>; b.s = a.s; b.d = a.k;
        b.k = a.d; TRY_CAST(b.s AS INTEGER) = a.m; <n:b> + <n:a> = 3; <own:a>; (<n:b> = <n:a> OR <own:b>)""",
    "links": "4* <link>; 2* <link> AND <link>; 2* <link> AND <own:b>; 2* <link> AND <deeper>; <deeper>",
    "deeper": """<not> EXISTS (SELECT 1 FROM <few> e WHERE <n:e> = <n:b> AND <n:e> <order> <n:ab>);
        <n:ab> <not> IN (SELECT <n:e> FROM <few> e WHERE <n:e> <order> <n:ab>);
        <n:b> <order> (SELECT <fold:e> FROM <few> e WHERE <n:e> = <n:ab>)""",
    "from": """5* <few> b WHERE <links>;
        3* <few> b <join> <few> c ON <n:b> = <n:c> WHERE <links> AND <n:c> <compare> <n:a>;
        2* <few> c <join> <few> b ON <n:b> = <n:c> WHERE <links>; <few> c, <few> b WHERE c.id = a.k AND <links>;
        <few> c JOIN <few> b ON c.k = b.k AND <link>;
        (SELECT * FROM <few> b WHERE <link>) b <join> <few> c ON b.k = c.m;
        (SELECT DISTINCT id, k, m FROM <few> b WHERE <link>) b;
        <few> c, LATERAL (SELECT k, count(*) AS id, max(m) AS m FROM <few> b WHERE b.k = c.k GROUP BY k) b
            WHERE <n:b> <compare> <n:a>""",
    "fold": "2* count(*); count(<n>); sum(<n>); max(<n>); min(<n>) + 1; coalesce(max(<n>), 7); count(DISTINCT <n>)",
    "if": "2* ; HAVING <fold:b> <order> <digit>; HAVING <fold:b> <order> <n:a>",
    "one": """5* SELECT <fold:b> AS k FROM <from> <if>; SELECT <fold:b> + <n:a> AS k FROM <from>;
        SELECT <fold:b> AS k FROM <few> b WHERE b.k = <n:a> GROUP BY b.k <if>;
        SELECT max(k) AS k FROM (<many>) b""",
    "many": """4* SELECT <n:b> AS k FROM <from>; SELECT DISTINCT <n:b> AS k FROM <from>; SELECT <n:ab> AS k FROM <from>;
        2* SELECT <fold:b> AS k FROM <from> <if>; 2* SELECT <fold:b> AS k FROM <from> GROUP BY <n:b> <if>;
        SELECT rank() OVER (ORDER BY <n:b>) AS k FROM <from>; SELECT sum(b.m) OVER (PARTITION BY b.k) AS k FROM <from>;
        SELECT <n:b> AS k FROM <from> <set operation> SELECT <n:b> FROM <few> b WHERE <own:b>;
        SELECT <n:b> AS k FROM <few> b WHERE <own:b>""",
    "test": """3* <not> EXISTS (<many>); 3* <n:a> <not> IN (<many>); 2* <n:a> <order> <quantifier> (<many>);
        3* <n:a> <compare> (<one>)""",
    "total": """SELECT count(*) AS k, 1 AS m FROM <few> a WHERE <own>;
        SELECT max(k) AS k, 2 AS m FROM <few> a HAVING <fixed>;
        SELECT k, 3 AS m FROM <few> a WHERE <own> GROUP BY ROLLUP (k);
        SELECT count(*) AS k, 1 AS m FROM <few> a GROUP BY GROUPING SETS ((k), ())""",
    "fixed": """<digit> <order> <digit>; (SELECT max(k) FROM v) <order> <digit>; NULL::INTEGER = 1;
        <not> EXISTS (SELECT 1 FROM v WHERE k > 3)""",
    "alike": "2* a.k IS NOT DISTINCT FROM b.k; a.k = b.k; a.m IS NOT DISTINCT FROM b.k AND a.id <> b.id; <fixed>",
    "hidden": "<n> - <n> <direction>; <n> * <n> + <n> <direction>; length(a.s) + <n> <direction>",
    "nested": """6* SELECT id, k FROM <outer> a WHERE <test>;
        SELECT id, k FROM <outer> a WHERE <test> <connective> <test>;
        SELECT id, k FROM <outer> a WHERE <own> OR <test>;
        3* SELECT id, k, <test> AS m FROM <outer> a;
        4* SELECT id, (<one>) AS k FROM <outer> a;
        SELECT (<one>) AS id, (<one>) AS k FROM <outer> a;
        SELECT k, count(*) AS id FROM <outer> a WHERE <test> GROUP BY k;
        SELECT k, count(*) AS id FROM <outer> a GROUP BY k
            HAVING count(*) > (SELECT <fold:b> FROM v b WHERE b.k <order> a.k);
        3* SELECT a.id, q.k FROM <outer> a, LATERAL (<many>) q;
        SELECT a.id, q.k FROM <outer> a LEFT JOIN LATERAL (<many>) q ON true;
        SELECT a.id, q.k FROM <outer> a JOIN LATERAL (<many>) q ON q.k <order> a.k;
        2* SELECT * FROM (<total> UNION ALL <total>) a WHERE m <order> <digit>;
        SELECT * FROM (<total>) a WHERE <fixed>;
        SELECT a.id, b.k FROM <few> a <join> (<total>) b ON <fixed> AND b.m <order> <digit>;
        2* SELECT a.id, b.id AS k FROM <few> a <join> <few> b ON <alike> WHERE <n:a> <compare> <n:b>;
        SELECT DISTINCT k FROM <few> a; SELECT k, m FROM <few> a ORDER BY k, m DESC <limit>;
        2* SELECT id FROM <table> a ORDER BY <hidden>, a.id <limit>;
        SELECT -id AS id FROM <table> a ORDER BY id % 7 + k, id + 0 <limit>;
        SELECT k FROM <table> a GROUP BY k ORDER BY sum(m) * count(*) - max(id) <direction>, k <limit>;
        SELECT * FROM (SELECT id, k FROM <table> a ORDER BY <hidden>, a.id) q <limit>;
        SELECT * FROM (SELECT id, k FROM <few>) z <join> (SELECT m, k FROM <few>) b USING (k)
            UNION ALL SELECT 1, 2, 3""",
    "connective": "AND; OR",
}

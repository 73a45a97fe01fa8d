"""The grammar's forms for filters and projections over unions of three or more branches of unlike types.

Each branch gives an `id`, a number `k` and a time `ts`, often from another column or table than the one of that name.
"""

UNIONS = {
    "amount": "3* @k; 2* @m; @id; 2* @d; 2* @g; @r; @k + 1; @d * 0.5; @k::TINYINT; 1; 2.5; NULL",
    "instant": "3* @ts; 3* @dt; @tz; DATE '2024-02-29'; DATE '9999-12-31'; NULL",
    "some": "3* (SELECT * FROM <table> WHERE id % 37 < 2); u; v",
    "branch": """4* SELECT a.id, <amount> AS k, <instant> AS ts FROM <some> a;
        2* SELECT id, k, ts FROM <some> a; 2* SELECT k AS id, d AS k, dt AS ts FROM <some> a WHERE <own>;
        SELECT id, m AS k, ts FROM <some> a ORDER BY a.k, id LIMIT 9;
        2* SELECT a.id, b.k, b.ts FROM <some> a <join> <some> b ON a.m = b.k;
        2* SELECT b.id, <amount:ab> AS k, <instant:ab> AS ts FROM <some> a <join> <some> b ON a.id = b.k;
        SELECT count(*) AS id, k, max(dt) AS ts FROM <some> a GROUP BY k;
        SELECT count(*) AS id, max(a.d) AS k, min(a.ts) AS ts FROM <some> a;
        SELECT id, (sum(k) OVER (PARTITION BY m))::BIGINT AS k, ts FROM <some> a""",
    "later": """5* (<branch>); 2* SELECT k, id, dt FROM <some> a; SELECT m, m, ts FROM <some> a;
        SELECT b.k, a.k, a.dt FROM <some> a JOIN <some> b ON a.id = b.m; SELECT 1, 2.5, DATE '2026-12-31';
        (<later> <unite> <later>); SELECT TRY_CAST(k AS INTEGER), id, ts FROM (<branch>) a WHERE <kept>""",
    "unite": "9* UNION ALL; 2* UNION; EXCEPT",
    "union": """6* (<branch>) <unite> <later> <unite> <later>;
        2* (<branch>) UNION ALL <later> UNION ALL <later> UNION ALL <later>;
        SELECT * FROM (<union>) a WHERE <kept> UNION ALL <later>""",
    "kept": """4* @k <compare> <number constant>; @k IS <not> NULL; @id <order> @k; @k <not> IN (1, 2.5, 3, 4);
        @id <order> <digit>; 2* @ts::TIMESTAMP <order> <time constant>; @ts <order> <date constant>;
        (<kept> <connective> <kept>)""",
    "united": """4* SELECT id, k, ts::TIMESTAMP AS ts FROM (<union>) a WHERE <kept>;
        2* SELECT k FROM (<union>) a WHERE <kept>; SELECT k AS id, id AS k FROM (<union>) a WHERE <kept>;
        SELECT count(*) AS n FROM (<union>) a WHERE <kept>;
        2* SELECT k, count(*) AS n, sum(id) AS id FROM (<union>) a WHERE <kept> GROUP BY k;
        SELECT k, id FROM (<union>) a ORDER BY k <direction>, id <limit>;
        SELECT a.id, b.k FROM (<union>) a <join> <some> b ON a.k = b.m WHERE <kept>;
        SELECT id FROM <some> b WHERE b.k <not> IN (SELECT k FROM (<union>) a WHERE <kept>);
        WITH c AS (<union>) SELECT k FROM c a WHERE <kept> UNION ALL SELECT id FROM c a WHERE <kept>""",
}

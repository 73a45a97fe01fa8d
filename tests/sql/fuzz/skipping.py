"""The grammar's forms for what skips blocks: functions of time, subqueries' values, and joins to filtered tables.

They test clustered columns, with constants at the edges of years, months and changes of the clock.
"""

SKIPPING = {
    "when": """3* @ts; @dt::TIMESTAMP; @ts + INTERVAL '36 hours'; @ts - INTERVAL '2 days'; @ts + INTERVAL '1 month';
        date_trunc(<truncation>, @ts); time_bucket(INTERVAL '5 hours', @ts); time_bucket(INTERVAL '3 days', @ts);
        (@tz AT TIME ZONE <place>); @tz::TIMESTAMP; date_trunc('day', @tz)::TIMESTAMP""",
    "truncation": "'hour'; 'day'; 'week'; 'month'; 'quarter'; 'year'",
    "place": "'Europe/Berlin'; 'Pacific/Kiritimati'; 'Pacific/Pago_Pago'",
    "day": "2* @dt; 2* (<when>)::DATE; @dt + 2; @dt - 1",
    "edge": """1969-12-29; 1969-12-31; 1970-01-01; 1970-01-03; 2024-02-26; 2024-02-29; 2024-03-01; 2024-03-30;
        2026-03-29; 2026-04-01; 2026-12-28; 2026-12-31; 2027-01-01; 2027-01-31""",
    "of time": """3* <when> <compare> TIMESTAMP '<edge>'; 2* <day> <compare> DATE '<edge>';
        <day> IN (DATE '<edge>', DATE '<edge>');
        <when> <not> BETWEEN TIMESTAMP '<edge>' AND TIMESTAMP '<edge> 12:00:00';
        year(<when>) <compare> <year>; 3* <cycle>(<when>) <compare> <turn>; <cycle>(@dt) <compare> <turn>;
        strftime(<when>, '%Y-%m-%d') <compare> '<edge>'; strftime(<day>, '%Y-%m') <compare> '2024-02';
        strftime(@ts, '%d-%m') <compare> '29-02'; epoch(<when>) <order> 1709164800;
        2* date_diff('day', <when>, TIMESTAMP '<edge>') <compare> <turn>; DATE '<edge>' - <day> <compare> <turn>;
        date_diff('hour', TIMESTAMP '<edge>', @ts) <order> 30; year(@ts) IS <not> NULL""",
    "year": "1969; 1970; 2024; 2026; 2027",
    "cycle": "month; day; hour; dayofweek; isodow; week; quarter; dayofyear",
    "turn": "0; 1; 2; 3; 6; 12; 23; 29; 31; 53",
    "end": "min; max",
    "searched": """3* t; 2* u; v; (SELECT * FROM t UNION ALL SELECT * FROM u);
        (SELECT id, k, m, p, d, g, dt, ts, tz FROM t UNION ALL
            SELECT 900, 1, 99, 'z', 9, 9, DATE '2030-01-01', NULL, NULL)""",
    "narrowing": """3* true; b.k = 2; b.id % 50 = 7; b.id < 0; b.m <order> <digit>; b.p > 'c'; <of time:b>;
        b.ts < (SELECT max(ts) FROM t)""",
    "of a value": """3* a.ts <compare> (SELECT <end>(b.ts) FROM <searched> b WHERE <narrowing>)
            - INTERVAL '<digit> days';
        2* <day> <compare> (SELECT <end>(<day:b>) FROM <searched> b WHERE <narrowing>);
        a.<clustered> <compare> (SELECT <end>(b.m) + 1 FROM <searched> b WHERE <narrowing>);
        a.p <compare> (SELECT <end>(b.p) FROM <searched> b WHERE <narrowing>);
        a.g <order> (SELECT <end>(b.g) FROM <searched> b); a.f <order> (SELECT <end>(b.f) FROM t b);
        a.id <order> (SELECT max(b.id) - min(b.id) - 40 FROM <searched> b WHERE <narrowing>);
        a.id <order> (SELECT count(*) FROM <searched> b WHERE <narrowing>);
        a.dt <compare> (SELECT b.dt FROM u b WHERE b.id = <digit>)""",
    "clustered": "m; id; d",
    "skips": "3* <of time>; 3* <of a value>; (<skips> <connective> <skips>); NOT (<skips>)",
    "matched": "a.m = b.m; a.id = b.id; a.p = b.p; a.d = b.d; a.g = b.g; <day> = b.dt; a.m = b.k AND a.dt = b.dt",
    "dimension": "(SELECT * FROM u b WHERE <narrowing>); (SELECT * FROM u WHERE id < <digit>); v",
    "skipping": """5* SELECT count(*) AS n, sum(a.id) AS ids FROM t a WHERE <skips>;
        2* SELECT a.k, count(*) AS n FROM (SELECT * FROM t UNION ALL SELECT * FROM u) a WHERE <skips> GROUP BY 1;
        3* SELECT count(*) AS n, sum(a.id) AS ids, count(b.id) AS m FROM t a <join> <dimension> b ON <matched>;
        SELECT count(*) AS n, sum(a.id) AS ids FROM <dimension> b <join> <searched> a ON a.m = b.m;
        SELECT count(*) AS n FROM t a WHERE <not> EXISTS (SELECT 1 FROM <dimension> b WHERE <matched>);
        SELECT count(*) AS n FROM <searched> a WHERE a.dt <not> IN (SELECT b.dt FROM <dimension> b);
        2* WITH c AS (SELECT min(b.ts) AS lo, max(b.ts) AS hi FROM <searched> b WHERE <narrowing>)
            SELECT a.k, c.hi, count(*) AS n FROM t a, c WHERE a.ts <order> c.hi - INTERVAL '3 days' GROUP BY 1, 2;
        SELECT a.id, c.m FROM (SELECT <end>(b.m) AS m FROM <searched> b WHERE <narrowing>) c <join> t a ON a.m = c.m;
        SELECT a.id, a.id - (SELECT <end>(b.id) FROM <searched> b WHERE <narrowing>) AS gap FROM u a WHERE <skips>""",
}

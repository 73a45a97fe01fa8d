"""The grammar of plans that are used twice, frames of months, guarded conditions and chains of unions.

DuckDB may test a cast before its guard. So it is given a `TRY_CAST` for each cast that is marked as guarded.
"""

REUSE = {
    "tied call": """sum(g / 3); avg(g / 7); stddev(g); last_value(id); nth_value(id, 2); lag(id); row_number();
        ntile(3); first_value(s); string_agg(id::VARCHAR, ',')""",
    "tied window": "PARTITION BY k; ORDER BY m; PARTITION BY b ORDER BY k; PARTITION BY s ORDER BY dt DESC; ",
    "tied rows": """4* SELECT id, k, <tied call> OVER (<tied window>) AS x FROM <table> a <where>;
        SELECT id, k, s AS x FROM <table> a ORDER BY k LIMIT 20; SELECT id, k, g AS x FROM <table> a <where> LIMIT 9;
        SELECT id, k, m AS x FROM <table> a QUALIFY row_number() OVER (<tied window>) <= 2""",
    "second use": """SELECT * FROM w EXCEPT ALL SELECT * FROM w WHERE id >= 0;
        SELECT id FROM w a WHERE NOT EXISTS (SELECT 1 FROM w b WHERE a.id = b.id AND a.x IS NOT DISTINCT FROM b.x);
        SELECT a.k FROM w a FULL JOIN w b ON a.id = b.id WHERE a.x IS DISTINCT FROM b.x OR a.id + b.id IS NULL;
        SELECT x FROM w WHERE k > 1 EXCEPT SELECT x FROM w; SELECT id FROM w WHERE id NOT IN (SELECT id FROM w)""",
    "months": "INTERVAL 1 MONTH; INTERVAL 9 MONTH; INTERVAL 25 MONTH; INTERVAL 2 YEAR",
    "month frame": """<months> PRECEDING AND CURRENT ROW; CURRENT ROW AND <months> FOLLOWING;
        <months> PRECEDING AND <months> FOLLOWING""",
    "digits guard": """regexp_full_match(s, '-?[0-9]+'); s LIKE '_2'; TRY_CAST(s AS INT) < 0; starts_with(s, '-');
        upper(s) IN ('12', '-7')""",
    "guarded test": """CAST(/* guarded */ s AS INT) <compare> <int>; CAST(/* guarded */ s AS INT) BETWEEN -9 AND <int>;
        CAST(/* guarded */ s AS DOUBLE) > -9 AND CAST(/* guarded */ s AS DOUBLE) < k""",
    "guarded": """3* <digits guard> AND <guarded test>; <bool> AND <digits guard> AND <guarded test>;
        <digits guard> AND <guarded test> OR <bool>""",
    "chained": "SELECT <chained value> AS x FROM <table> a <where>",
    "chained value": "k; d; r; g; m; id; NULL",
    "union word": "UNION; UNION ALL",
    "reused": """5* WITH w AS (<tied rows>) SELECT count(*) AS n FROM (<second use>);
        2* SELECT id, count(*) OVER (ORDER BY dt <direction> RANGE BETWEEN <month frame>) AS x FROM <table> a;
        3* SELECT id FROM <table> a WHERE <guarded>;
        SELECT k, count(*) FILTER (WHERE <guarded>) AS n FROM <table> a GROUP BY k;
        SELECT id FROM (SELECT id, CAST(/* guarded */ s AS INT) AS x FROM <table> a WHERE <digits guard>)
            WHERE x > 0 AND x < 99;
        SELECT id FROM <table> a WHERE (('{"kg": ' || g || '}') ->> 'kg')::DOUBLE <compare> <decimal>;
        2* SELECT x, count(*) AS n
            FROM (<chained> <union word> <chained> <union word> <chained> <union word> SELECT g FROM u) GROUP BY x""",
}

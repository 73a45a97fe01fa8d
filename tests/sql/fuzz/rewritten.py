"""The grammar of the forms that are rewritten in terms of others: ordered aggregates, pivots, `ASOF JOIN` and the like.

Every order ends with `id`, so no tie is left to the engine.
"""

REWRITTEN = {
    "total order": "ORDER BY <key> <direction>, @id",
    "picked": """3* arg_max(<value>, @id); 2* arg_min(<value>, - @id); max_by(<value>, (<key>, @id));
        arg_max_null(<value>, @id); 2* first(<value> <total order>); last(<value> <total order>);
        any_value(<value> <total order>); 2* string_agg(<text>, '-' <total order>); string_agg(<int> <total order>);
        string_agg(DISTINCT @s ORDER BY @s <direction>); regr_count(<finite>, <finite>)""",
    "collected": "list(<value> <total order>); list(DISTINCT @k ORDER BY @k <direction>)",
    "picking": """10* <picked> <filter>; 2* (<collected> <filter>)[<small>]; 2* len(<collected> <filter>);
        4* <aggregate>; regr_avgx(<finite>, <finite>) <filter>; regr_sxy(<finite>, <finite>) <filter>""",
    "document": """'{"a": [' || coalesce(<int>, 0) || ', {"b": "' || coalesce(@k::VARCHAR, 'é') || '"}], "c": null}'""",
    "path": "'a'; 'c'; 'z'; 0; '$.a[0]'; '$.a[1].b'; '$.a[#-1]'; '/a/1/b'; '$'",
    "expression": """'^a'; '(a)(b)?'; '[0-9]+'; '(.)$'; 'é|(c)'; '\\w\\w'; ''""",
    "length unit": "YEAR; MONTH; DAY; HOUR; MINUTE; SECOND",
    "built": """2* (<document>) ->> <path>; (<document>) -> <path>; json_type(<document>, <path>); json_valid(<text>);
        json_array_length(<document>, <path>); 2* regexp_extract(<text>, <expression>, <positive> - 1);
        regexp_full_match(<text>, <expression>); regexp_extract_all(<text>, <expression>)[<positive>];
        regexp_split_to_array(<text>, <expression>)[<positive>]; printf('%s:%4d:%-6.2f', <text>, <int>, @g);
        <text> LIKE <pattern> ESCAPE '!'; epoch_ms(<time>); epoch_us(<zoned>); epoch_ms(<int>); last_day(<moment>);
        2* date_sub('<unit>', <time>, <time>); 2* <moment> + INTERVAL (<small> * @k) <length unit>;
        <time> - <small> * INTERVAL <length>; try_strptime(<date>::VARCHAR, '%Y-%m-%d');
        time_bucket(INTERVAL <length>, <time>, INTERVAL '6 hours');
        <time> AT TIME ZONE (CASE WHEN <bool> THEN '<zone>' ELSE '<zone>' END)""",
    "asof keys": "; a.k = b.k AND; a.s = b.s AND; a.k IS NOT DISTINCT FROM b.m AND",
    "asof order": "a.m >= b.id; a.id > b.id; b.id >= a.k; a.g < b.id",
    "rewritten": """5* SELECT <key> AS x, <picking> AS y, <picking> AS z FROM <source> a <where> GROUP BY 1;
        2* SELECT <picking> AS x, <picking> AS y FROM <source> a <where>;
        SELECT x, count(*) AS n FROM (SELECT <picked> AS x FROM <table> a GROUP BY k, m) GROUP BY x;
        SELECT id, (SELECT <picked:b> FROM <other> b WHERE a.k = b.k) AS x FROM <table> a;
        2* SELECT DISTINCT ON (<key> IS NULL, a.m) id, <value> AS x FROM <source> a <where> <total order>;
        SELECT DISTINCT ON (x) <key> AS x, id FROM <source> a <where> ORDER BY x <direction>, id DESC <limit>;
        6* SELECT id, <built> AS x FROM <table> a;
        3* SELECT a.id, b.id AS x FROM <source> a ASOF <asof kind> JOIN <other> b
            ON <asof keys> <asof order> <where:ab>;
        FROM (SELECT <key> AS x, k, <int> AS y FROM <table> a <where>)
            PIVOT (sum(y) AS s, count(*) AS n FOR k IN (0, 2));
        PIVOT (SELECT id, k, p, <int> AS y FROM <table> a) ON k IN (0 AS a, 2 AS b) USING max(y) GROUP BY p;
        FROM (SELECT id, <int> AS x, <int> AS y FROM <table> a) UNPIVOT <nulls> (amount FOR measure IN (x, y));
        SELECT i, <exact> AS x FROM <table> a, range(<small>, 3) r(i) WHERE <int> > i GROUP BY i;
        SELECT id, item FROM <table> a, unnest([<int>, a.k]) l(item) <where>;
        SELECT min(COLUMNS('^(k|s|d|ts)$')) FROM <source> a <where>;
        FROM <source> a SELECT id <where> ORDER BY id FETCH FIRST 5 ROWS ONLY;
        6* SELECT id, <zoned> AS x, <in zone> AS y FROM <table> a""",
    "in zone": """<zoned>::DATE; <zoned>::VARCHAR; hour(<zoned>); extract(<part> FROM <zoned>);
        <zoned> <compare> <moment>;
        date_diff('<unit>', <zoned>, <moment>); strftime(<zoned>, '%d %H:%M')""",
    "asof kind": "; LEFT",
    "nulls": "; INCLUDE NULLS",
}
ZONES = ("UTC", "America/New_York", "Asia/Kolkata")

"""The queries that are tried, as a grammar. `<name>` is replaced by one of that name's forms, picked at random.

Every query has one right answer. So an order that matters is total, and no float that depends on the order of a sum,
or on a library's last digit, is compared, grouped by or rounded. What `docs/sql.md` lists as unlike DuckDB is left out.
"""

import re
from random import Random

from sql.fuzz.nesting import NESTING
from sql.fuzz.planning import PLANNING
from sql.fuzz.reuse import REUSE
from sql.fuzz.rewritten import REWRITTEN
from sql.fuzz.skipping import SKIPPING
from sql.fuzz.unions import UNIONS

DEEPEST = 3


def forms(text: str) -> list[str]:
    """Forms are set apart by semicolons. One that starts with a number and `*` is that many times as likely."""
    weighted = (re.fullmatch(r"(?:(\d+)\* ?)?(.*)", " ".join(form.split())) for form in text.split(";"))
    return [form[2] for form in weighted for _ in range(int(form[1] or 1))]


# Each type's columns, with `@` for their table, and its constants.
LEAVES = {
    "int": ("@k; @m; @id", "0; 1; 2; 3; (-1); (-4); 7; 100; NULL::INTEGER"),
    "float": ("2* @f; 2* @g; @r::DOUBLE", "0e0; 1e0; (-25e-1); 5e-1; 'NaN'::DOUBLE; 'inf'::DOUBLE; NULL::DOUBLE"),
    "decimal": ("@d", "0.0; 0.5; 1.25; (-0.05); 2.50; 1.005"),
    "text": ("@s; @p", "''; 'a'; 'ab'; 'b'; 'A'; 'é'; ' '; '12'; 'ca'; NULL::VARCHAR"),
    "bool": ("@b", "true; false; NULL::BOOLEAN"),
    "date": ("@dt", "DATE '1970-01-01'; DATE '2024-02-29'; DATE '2026-12-31'; DATE '2026-03-29'"),
    "time": ("@ts", "TIMESTAMP '1969-12-31 23:59:59.5'; TIMESTAMP '2024-02-29'; TIMESTAMP '2027-01-01 12:00:00'"),
    "zoned": ("@tz", "TIMESTAMPTZ '2026-03-29 02:30:00+02'; TIMESTAMPTZ '2024-03-01 00:00:00-08'"),
    "extreme": (
        "@big; @huge; @wide; @r",
        "9223372036854775807; 9007199254740993; (-2147483649); 1e19; 0.1; 2.5; 1e-1",
    ),
}

# Forms that any type has, with `T` for the type.
OF_ANY_TYPE = """coalesce(<T>, <T>); nullif(<T>, <T>); CASE WHEN <bool> THEN <T> ELSE <T> END;
    CASE WHEN <bool> THEN <T> WHEN <bool> THEN <T> END; CASE <int> WHEN <int> THEN <T> ELSE <T> END;
    greatest(<T>, <T>); least(<T>, <T>)"""
TESTS_OF_ANY_TYPE = """4* (<T> <compare> <T>); (<T> IS <not> NULL); (<T> <not> BETWEEN <T> AND <T>);
    (<T> <not> IN (<T>, <T>)); (<T> <not> IN (<T constant>, <T constant>, <T constant>, <T constant>));
    3* (<T column> <compare> <T constant>)"""

EXPRESSIONS = {
    "int": """(<int> + <int>); (<int> - <int>); (<int> * <int>); (<int> // nullif(<int>, 0)); (<int> % 3); (- <int>);
        (<int> % nullif(<int>, 0)); abs(<int>); sign(<int>)::INTEGER; length(<text>); strpos(<text>, <text>);
        TRY_CAST(<float> AS INTEGER); CAST(<decimal> AS INTEGER); CAST(<bool> AS INTEGER); TRY_CAST(<text> AS INTEGER);
        (TRY_CAST(<extreme> AS BIGINT) // 4294967296); TRY_CAST(<int> AS TINYINT)::INTEGER; (<int> & <int>);
        extract(<part> FROM <moment>); extract(<clock part> FROM <time>); hour(<zoned>); dayofweek(<moment>);
        date_diff('<unit>', <time>, <time>); date_diff('day', <date>, <date>); (<date> - <date>); ascii(<text>);
        round(<int>, -1); round(<int>)""",
    "float": """(<float> + <float>); (<float> - <number>); (<float> * <number>); (- <float>); abs(<float>);
        floor(<float>); ceil(<float>); round(<float>); trunc(<float>); <int>::DOUBLE; (<int> / 4); (<float> / 2);
        (<int> / 0); (<float> % 2); TRY_CAST(<text> AS DOUBLE); sign(<float>)::DOUBLE; coalesce(<float>, <int>)""",
    "decimal": """(<decimal> + <decimal>); (<decimal> - <int>); (<decimal> * <decimal>); (<int> * <decimal>);
        (- <decimal>); abs(<decimal>); round(<decimal>, 1); round(<decimal>); floor(<decimal>); ceil(<decimal>);
        trunc(<decimal>); CAST(<decimal> AS DECIMAL(12,1)); CAST(<int> AS DECIMAL(18,2)); (<decimal> % 0.3);
        TRY_CAST(<float> AS DECIMAL(9,2)); TRY_CAST(<text> AS DECIMAL(9,2)); coalesce(<decimal>, <int>)""",
    "text": """(<text> || <text>); concat(<text>, <text>); concat_ws('-', <text>, <text>); upper(<text>); lower(<text>);
        trim(<text>); ltrim(<text>); rtrim(<text>, 'a'); substr(<text>, <small>); substr(<text>, <small>, <positive>);
        left(<text>, <small>); right(<text>, <small>); replace(<text>, <text>, <text>); reverse(<text>);
        repeat(<text>, <small>); lpad(<text>, 4, 'xy'); split_part(<text>, nullif(<text>, ''), <positive>);
        <int>::VARCHAR; <time>::VARCHAR; (<text> || <time>);
        <bool>::VARCHAR; <date>::VARCHAR; @d::VARCHAR; @g::VARCHAR; strftime(<time>, '%Y-%m-%d %H:%M');
        dayname(<date>); regexp_replace(<text>, '[ab]', '-'); (<text> || <int>)""",
    "bool": """8* (<bool> AND <bool>); 8* (<bool> OR <bool>); 8* (NOT <bool>); 3* (<bool> IS <not> <truth>);
        6* (<number> <compare> <number>); 2* (<number> <not> IN (<number>, <number>));
        3* (<moment> <compare> <moment>); 3* (<text> <not> <like> <pattern>); starts_with(<text>, <text>);
        contains(<text>, <text>); isnan(<float>); isfinite(<float>); regexp_matches(<text>, '^a.?$'); <int>::BOOLEAN;
        (<moment> - INTERVAL <length> <compare> <moment>); (<time> - <time> <compare> INTERVAL <length>);
        2* (<int> / <int> <compare> <number>)""",
    "date": "<time>::DATE; <zoned>::DATE; (<date> + <small>); (<date> - <small>); date_trunc('<period>', <date>)::DATE",
    "time": """(<time> + INTERVAL <length>); (<time> - INTERVAL <length>); (<date> + INTERVAL <length>);
        2* date_trunc('<unit>', <time>); date_trunc('<period>', <time>); <date>::TIMESTAMP; <zoned>::TIMESTAMP;
        time_bucket(INTERVAL <length>, <time>)""",
    "zoned": """(<zoned> + INTERVAL <length>); date_trunc('<unit>', <zoned>); <time>::TIMESTAMPTZ;
        (<time> AT TIME ZONE '<zone>')""",
    "extreme": """<int>; (@big + <int>); (@big * <int>); (- @big); abs(@big); (@big // 7); (@big % 10); @big::DOUBLE;
        (@huge * 2); (@wide + <decimal>); (@wide * 2); round(@wide, 2); (@r + <int>)""",
}

WORDS = {
    "not": "; NOT",
    "compare": "2* =; <>; <; <=; >; >=; IS DISTINCT FROM; IS NOT DISTINCT FROM",
    "truth": "TRUE; FALSE",
    "like": "LIKE; ILIKE",
    "pattern": "'a%'; '%b%'; '_'; '%'; ''; 'a_c'; 'ab'; '%é'; 'b_%'; 'a\\%'",
    "small": "0; 1; 2; 3; (-1); (-2)",
    "positive": "1; 2; 3",
    "part": "year; quarter; month; week; day; dow; doy; isodow",
    "clock part": "hour; minute; second; millisecond",
    "unit": "year; month; day; hour; minute; second",
    "period": "week; month; quarter; year",
    "length": "'1 day'; '36 hours'; '1 month'; '1 year'; '90 minutes'; '7 days'",
    "zone": "UTC; Europe/Berlin; Asia/Kolkata",
    "number": "<int>; <float>; <decimal>",
    "moment": "<date>; <time>; <zoned>",
    "key": "3* <int>; 2* <text>; <float>; <decimal>; <bool>; <date>; <time>; <zoned>",
    "value": "6* <key>; <extreme>",
    "shown": """12* <value>; 3* <bool>; (<number> / <number>); sqrt(abs(<number>)); power(<number>, 2); epoch(<time>);
        ln(abs(<number>) + 1); exp(least(<number>, 9)); round(<float>, 1); (<zoned> AT TIME ZONE '<zone>')""",
    "direction": "2* ; DESC; NULLS FIRST; DESC NULLS FIRST",
    "where": "; 2* WHERE <bool>",
    "filter": "3* ; FILTER (WHERE <bool>)",
    "limit": "2* ; LIMIT 1; LIMIT 5; LIMIT 40; LIMIT 7 OFFSET 3; LIMIT 0",
}

AGGREGATES = {
    "exact call": """2* count(*); count(<value>); 2* sum(<int>); sum(<decimal>); sum(@g); min(<number>); max(<number>);
        count(DISTINCT <value>); sum(DISTINCT <int>); count_if(<bool>)""",
    "call": """8* <exact call>; sum(<float>); 2* avg(<number>); min(<value>); max(<value>); sum(@big::HUGEINT);
        sum(@wide);
        sum(@big); bool_and(<bool>); bool_or(<bool>); avg(DISTINCT <number>); <spread>(<finite>);
        median(<finite>::DOUBLE);
        quantile_cont(<finite>::DOUBLE, <fraction>); quantile_disc(<value>, <fraction>); median(<time>);
        percentile_disc(<fraction>) WITHIN GROUP (ORDER BY <number> + @m <descending>); <paired>(<finite>, <finite>)""",
    "finite": "<int>; @g; @d",
    "spread": "var_samp; var_pop; stddev_samp; stddev_pop",
    "paired": "covar_samp; covar_pop; corr",
    "fraction": "0; 0.1; 0.25; 0.5; 0.9; 1",
    "descending": "; DESC",
    "exact": "<exact call> <filter>",
    "aggregate": "6* <call> <filter>; <exact> + <exact>; <exact> / nullif(<exact>, 0); coalesce(<exact>, 0)",
    "having": "2* ; HAVING <exact> <compare> <number constant>",
    "number constant": "<int constant>; <decimal constant>",
    "partition": "; 2* PARTITION BY <key>; PARTITION BY <key>, <key>",
    "rows": """; ROWS BETWEEN 2 PRECEDING AND CURRENT ROW; ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING;
        ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING; ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING""",
    "in order": "<partition> ORDER BY <key> <direction>, @id",
    "ranking": "rank(); dense_rank(); percent_rank(); cume_dist()",
    "running": """count(*); count(<value>); sum(<int>); sum(<decimal>); sum(<float>); avg(<number>); min(<value>);
        max(<value>); sum(@big + <int>); bool_or(<bool>); <spread>(<finite>); covar_pop(<finite>, <finite>);
        median(<finite>::DOUBLE); count(DISTINCT <key>)""",
    "window": """2* <ranking> OVER (<partition> ORDER BY <value> <direction>); row_number() OVER (<in order>);
        ntile(3) OVER (<in order>); lag(<value>) OVER (<in order>); lead(<int>, 2, 0) OVER (<in order>);
        first_value(<value>) OVER (<in order> <rows>); last_value(<value>) OVER (<in order> <rows>);
        nth_value(<value>, 2) OVER (<in order> <rows>); 3* <running> OVER (<in order> <rows>);
        2* <running> <filter> OVER (<partition>); <running> OVER (<partition> ORDER BY <key> <direction>);
        <running> OVER (<partition> ORDER BY <finite> <direction> RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING)""",
}

# `<name:ab>` draws its columns from the tables called `a` and `b`. Outside any such, they come from `a`.
QUERIES = {
    "table": "4* t; 2* u; v",
    "other": "t; 4* u; v",
    "source": """7* <table>; (SELECT * FROM <source> a WHERE <bool:a>);
        (SELECT * FROM <source> ORDER BY id DESC LIMIT 50);
        (SELECT * FROM <table> WHERE id < 40 UNION ALL SELECT * FROM <table> WHERE id >= 40);
        (SELECT * FROM <table> a QUALIFY row_number() OVER (<in order>) <= 9);
        (SELECT * FROM <source> a WHERE <subquery test>);
        (SELECT a.* REPLACE (b.k AS k, b.s AS s) FROM <source> a LEFT JOIN <other> b ON a.m = b.id);
        (SELECT * REPLACE (n AS m) FROM <table> a JOIN (SELECT k AS j, count(*) AS n FROM t GROUP BY 1) ON k = j)""",
    "join": "3* JOIN; 2* LEFT JOIN; RIGHT JOIN; FULL JOIN",
    "match": """3* a.k = b.k; a.id = b.id; a.m = b.id; a.s = b.s; a.f = b.f; a.g = b.d; a.d = b.k; a.dt = b.ts;
        a.big = b.big;
        a.ts = b.tz; a.r = b.f; a.k IS NOT DISTINCT FROM b.m; a.k = b.k AND a.p = b.p; <number:a> = <number:b>;
        <text:a> = <text:b>; a.id < b.k""",
    "on": "2* <match>; <match> AND <bool:ab>; <match> AND <bool:b>",
    "subquery test": """<not> EXISTS (SELECT 1 FROM <other> b WHERE <on>);
        <number> <not> IN (SELECT <number:b> FROM <other> b <where:b>);
        <text> <not> IN (SELECT <text:b> FROM <other> b <where:b>);
        <int> <not> IN (SELECT <int:b> FROM <other> b WHERE <match>);
        <number> <compare> (SELECT <inner> FROM <table> b <where:b>);
        <number> <compare> (SELECT <inner> FROM <other> b WHERE <match>);
        <int> > <quantifier> (SELECT <int:b> FROM <other> b <where:b>)""",
    "inner": "count(*); count(b.k) + 1; sum(b.m); max(b.f); min(b.d); coalesce(sum(b.k), 0); count(DISTINCT b.s)",
    "quantifier": "ANY; ALL",
    "set operation": "2* UNION; 2* UNION ALL; INTERSECT; EXCEPT",
    "sets": "ROLLUP (x, y); CUBE (x, y); GROUPING SETS ((x), (y), ())",
    "grouped": """2* SELECT <aggregate> AS x, <aggregate> AS y FROM <table> a <where>;
        4* SELECT <value> AS x, <aggregate> AS y FROM <table> a <where> GROUP BY 1 <having>;
        SELECT <key> AS x, <key> AS y, <aggregate> AS z FROM <table> a <where> GROUP BY 1, 2""",
    "estimated": """4* <grouped>;
        3* SELECT <key:ab> AS x, <aggregate:ab> AS y FROM <table> a <join> <other> b ON <on> GROUP BY 1;
        SELECT <aggregate> AS x FROM <table> a WHERE <subquery test>;
        SELECT <key> AS x, <aggregate> AS y FROM (SELECT * FROM t a <where> UNION ALL SELECT * FROM <other>) a
            GROUP BY 1;
        SELECT b.k AS x, <aggregate> AS y FROM (SELECT * FROM <other> UNION ALL SELECT * FROM t) a JOIN u b ON <on>
            GROUP BY 1;
        2* SELECT <int> AS x, count(*) AS y FROM <table> a <where> GROUP BY 1
            UNION ALL SELECT <int>, count(<value>) FROM <other> a <where> GROUP BY 1""",
    "query": """8* SELECT id, <shown> AS x FROM <table> a;
        6* SELECT id FROM <table> a WHERE <bool>;
        8* <grouped>;
        2* SELECT id, <value> AS x FROM <source> a <where> ORDER BY x <direction>, id <limit>;
        2* SELECT <key> AS x, <exact> AS y FROM <source> a GROUP BY 1 <having> ORDER BY y <direction>, x <limit>;
        SELECT DISTINCT <value> AS x, <key> AS y FROM <source> a <where>;
        SELECT x, y, grouping(x) AS z, count(*) AS n, sum(k) AS total
            FROM (SELECT <key> AS x, <key> AS y, k FROM <table> a <where>) GROUP BY <sets>;
        2* WITH c AS (SELECT <key> AS x, <exact> AS y FROM <source> a <where> GROUP BY 1)
            SELECT y, count(*) AS n, max(x) AS x FROM c GROUP BY y;
        WITH c AS (SELECT k, <exact> AS y FROM <table> a <where> GROUP BY k)
            SELECT a.k, b.k AS x, a.y FROM c a <join> c b ON a.y <compare> b.y;
        3* SELECT a.id, b.id AS x FROM <source> a <join> <other> b ON <on> <where:ab>;
        3* SELECT <key:ab> AS x, <aggregate:ab> AS y FROM <source> a <join> <other> b ON <on> GROUP BY 1;
        SELECT k, count(*) AS n, sum(c.m) AS x FROM <table> a LEFT JOIN v b USING (k) <join> u c USING (k) GROUP BY 1;
        SELECT * FROM (SELECT id, <int> AS k FROM <table> a) z <join> (SELECT m AS k, s FROM <other>) b USING (k);
        SELECT m, a.m AS x, count(b.m) AS n FROM <source> a <join> <other> b USING (m) WHERE m <compare> 3 GROUP BY ALL;
        SELECT a.id FROM <source> a <half> JOIN <other> b ON <on>;
        3* SELECT id FROM <source> a WHERE <subquery test>;
        SELECT count(*) AS n FROM <table> a WHERE <bool> OR <subquery test>;
        SELECT id, <subquery test> AS x FROM <table> a;
        SELECT id, (SELECT <inner> FROM <other> b WHERE <match>) AS x FROM <table> a;
        2* SELECT <number> AS x, <text> AS y FROM <table> a <where>
            <set operation> SELECT <number>, <text> FROM <table> a <where>;
        SELECT x, count(*) AS n
            FROM (SELECT <number> AS x FROM <table> a <set operation> SELECT <number> FROM <table> a) GROUP BY x;
        5* SELECT id, <window> AS x FROM <source> a <where>;
        SELECT id FROM <source> a QUALIFY row_number() OVER (<in order>) <= 2;
        SELECT k, sum(count(*)) OVER (ORDER BY k <direction>) AS x, rank() OVER (ORDER BY <exact>) AS y
            FROM <table> a <where> GROUP BY k""",
    "half": "SEMI; ANTI",
}


def _rules() -> dict[str, list[str]]:
    texts = WORDS | AGGREGATES | QUERIES | NESTING | PLANNING | UNIONS | REWRITTEN | SKIPPING | REUSE | EXPRESSIONS
    rules = {name: forms(text) for name, text in texts.items()}
    for name, (columns, constants) in LEAVES.items():
        rules[f"{name} column"], rules[f"{name} constant"] = forms(columns), forms(constants)
        rules[name] += forms(OF_ANY_TYPE.replace("<T", f"<{name}"))
        rules["bool"] += forms(TESTS_OF_ANY_TYPE.replace("<T", f"<{name}"))
    rules["extreme"].remove("nullif(<extreme>, <extreme>)")
    return rules


RULES = _rules()


def expand(rng: Random, name: str = "query", tables: str = "a", depth: int = 0) -> str:
    if name in LEAVES:
        depth += 1
        if rng.random() < (0.1 if name == "bool" and depth == 1 else 0.15 + depth / (DEEPEST + 0.5)):
            name += " constant" if depth > 1 and rng.random() < 0.3 else " column"
    form = re.sub("@", lambda _: rng.choice(tables) + ".", rng.choice(RULES[name]))
    form = re.sub(r"<([a-z][a-z ]*)(?::(\w+))?>", lambda hole: expand(rng, hole[1], hole[2] or tables, depth), form)
    return form.strip()

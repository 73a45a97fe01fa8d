-- Every two seconds: which nodes have stood far above all the others for the last ten?
WITH recent AS (
    SELECT node, metric, avg(value) AS level
    FROM HOP(node_stats, taken, INTERVAL '2 seconds', INTERVAL '10 seconds')
    GROUP BY node, metric
), compared AS (
    SELECT *, (sum(level) OVER peers - level) / nullif(count(*) OVER peers - 1, 0) AS others
    FROM recent
    WINDOW peers AS (PARTITION BY metric)
)
SELECT node, metric, round(level) AS level, round(others) AS others
FROM compared
-- The 50 keeps a cluster that is nearly idle from raising alarms.
WHERE level > 3 * others + 50
ORDER BY node, metric

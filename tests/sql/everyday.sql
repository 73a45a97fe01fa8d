-- Queries as analysts write them, over the tables of `firstlight generate`. Each is one line, after its name.

-- peek
SELECT * FROM scans ORDER BY scan_time DESC, shipment_id, event LIMIT 10;

-- null_audit
SELECT count(*) AS n, count(*) - count(weight_kg) AS missing, round(100.0 * count(*) FILTER (WHERE weight_kg IS NULL) / count(*), 2) AS pct FROM scans;

-- non_null_every_column
SELECT count(COLUMNS(*)) FROM scans;

-- late_by_depot
SELECT depot, count(*) AS n, avg((scan_time > promised_time)::INT) AS late_rate FROM scans WHERE event = 'delivered' GROUP BY ALL ORDER BY n DESC, depot;

-- late_fixed_week
SELECT depot, count(*) AS n, count_if(scan_time > promised_time) / count(*) AS late_rate FROM scans WHERE event = 'delivered' AND scan_time >= DATE '2026-12-31' - INTERVAL 7 DAY GROUP BY 1 ORDER BY 1;

-- late_region_day
SELECT region, scan_time::DATE AS day, count(*) AS n, avg(CASE WHEN scan_time > promised_time THEN 1.0 ELSE 0 END) AS late_rate FROM scans JOIN depots USING (depot) WHERE event = 'delivered' GROUP BY 1, 2 ORDER BY 1, 2;

-- worst_depots
SELECT depot, count(*) AS n, round(100 * avg((scan_time > promised_time)::INT), 1) AS late_pct FROM scans WHERE event = 'delivered' GROUP BY 1 HAVING count(*) > 5000 ORDER BY late_pct DESC, depot LIMIT 10;

-- mean_of_ratio
SELECT service, avg(charge / nullif(weight_kg, 0)) AS per_kg FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- minutes_late
SELECT service, count(*) AS n, avg(date_diff('minute', promised_time, scan_time)) AS minutes_late FROM scans WHERE event = 'delivered' AND scan_time > promised_time GROUP BY 1 ORDER BY 1;

-- delay_buckets
SELECT CASE WHEN scan_time <= promised_time THEN 'on time' WHEN scan_time <= promised_time + INTERVAL '1 hour' THEN 'under 1h' WHEN scan_time <= promised_time + INTERVAL '6 hours' THEN '1-6h' ELSE 'over 6h' END AS bucket, count(*) AS n FROM scans WHERE event = 'delivered' GROUP BY 1 ORDER BY 1;

-- delay_between
SELECT service, count(*) AS n FROM scans WHERE event = 'delivered' AND scan_time - promised_time BETWEEN INTERVAL 1 HOUR AND INTERVAL 4 HOUR GROUP BY 1 ORDER BY 1;

-- weight_histogram
SELECT floor(weight_kg / 5) * 5 AS kg, count(*) AS n FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- share_of_total
SELECT service, count(*) AS n, 100.0 * count(*) / sum(count(*)) OVER () AS pct FROM scans GROUP BY 1 ORDER BY 1;

-- rollup_subtotals
SELECT coalesce(region, 'ALL') AS r, coalesce(service, 'ALL') AS s, count(*) AS n, sum(charge) AS revenue FROM scans JOIN depots USING (depot) WHERE event = 'pickup' GROUP BY ROLLUP (region, service) ORDER BY 1, 2;

-- depot_vs_network
WITH d AS (SELECT depot, count(*) AS n, avg((scan_time > promised_time)::INT) AS rate FROM scans WHERE event = 'delivered' GROUP BY 1), a AS (SELECT avg((scan_time > promised_time)::INT) AS rate FROM scans WHERE event = 'delivered') SELECT depot, n, d.rate, d.rate - a.rate AS excess FROM d, a ORDER BY 1;

-- hubs_in_subquery
SELECT service, count(*) AS n FROM scans WHERE depot IN (SELECT depot FROM depots WHERE is_hub) GROUP BY 1 ORDER BY 1;

-- aggregate_then_roll_up
WITH d AS (SELECT depot, count(*) AS n, sum(charge) AS revenue FROM scans WHERE event = 'pickup' GROUP BY 1) SELECT region, sum(n) AS n, sum(revenue) AS revenue FROM d JOIN depots USING (depot) GROUP BY 1 ORDER BY 1;

-- heavier_than_average
SELECT service, count(*) AS n FROM scans WHERE weight_kg > (SELECT avg(weight_kg) FROM scans) GROUP BY 1 ORDER BY 1;

-- daily_volume
SELECT date_trunc('day', scan_time) AS day, count(*) AS n, sum(charge) AS revenue FROM scans GROUP BY 1 ORDER BY 1;

-- weekday_hour_heatmap
SELECT dayname(scan_time) AS weekday, hour(scan_time) AS h, count(*) AS n FROM scans GROUP BY ALL ORDER BY ALL;

-- weekend_vs_weekday
SELECT extract(isodow FROM scan_time) >= 6 AS weekend, count(*) AS n, avg((scan_time > promised_time)::INT) AS late_rate FROM scans WHERE event = 'delivered' GROUP BY 1 ORDER BY 1;

-- local_day
SELECT (scan_time AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York')::DATE AS day, count(*) AS n FROM scans GROUP BY 1 ORDER BY 1;

-- local_hour_by_depot_zone
SELECT hour(scan_time AT TIME ZONE 'UTC' AT TIME ZONE z.tz) AS h, count(*) AS n FROM scans JOIN (SELECT depot, CASE WHEN region IN ('west', 'coast') THEN 'America/Los_Angeles' ELSE 'America/New_York' END AS tz FROM depots) z USING (depot) GROUP BY 1 ORDER BY 1;

-- week_over_week
WITH w AS (SELECT date_trunc('week', scan_time) AS week, count(*) AS n FROM scans WHERE event = 'pickup' GROUP BY 1) SELECT week, n, lag(n) OVER (ORDER BY week) AS previous, n / lag(n) OVER (ORDER BY week) - 1 AS growth FROM w ORDER BY 1;

-- week_over_week_self_join
WITH w AS (SELECT service, date_trunc('week', scan_time) AS week, avg((scan_time > promised_time)::INT) AS rate FROM scans WHERE event = 'delivered' GROUP BY 1, 2) SELECT a.service, a.week, a.rate, a.rate - b.rate AS change FROM w a JOIN w b ON a.service = b.service AND b.week = a.week - INTERVAL 7 DAY ORDER BY 1, 2;

-- two_periods_joined
WITH cur AS (SELECT depot, count(*) AS n FROM scans WHERE scan_time >= '2026-12-16' GROUP BY 1), prev AS (SELECT depot, count(*) AS n FROM scans WHERE scan_time < '2026-12-16' GROUP BY 1) SELECT depot, cur.n, prev.n AS previous, cur.n - prev.n AS change FROM cur JOIN prev USING (depot) ORDER BY 1;

-- moving_average
SELECT scan_time::DATE AS day, count(*) AS n, avg(count(*)) OVER (ORDER BY scan_time::DATE ROWS 6 PRECEDING) AS ma7 FROM scans WHERE event = 'delivered' AND scan_time > promised_time GROUP BY 1 ORDER BY 1;

-- calendar_gap_fill
SELECT c.day, coalesce(n, 0) AS n FROM generate_series(TIMESTAMP '2026-12-01', TIMESTAMP '2026-12-31', INTERVAL 1 DAY) AS c(day) LEFT JOIN (SELECT date_trunc('day', scan_time) AS day, count(*) AS n FROM scans WHERE depot = 'D499' GROUP BY 1) s USING (day) ORDER BY 1;

-- zscore_days
WITH d AS (SELECT region, scan_time::DATE AS day, avg((scan_time > promised_time)::INT) AS rate FROM scans JOIN depots USING (depot) WHERE event = 'delivered' GROUP BY ALL) SELECT *, (rate - avg(rate) OVER w) / stddev(rate) OVER w AS z FROM d WINDOW w AS (PARTITION BY region) QUALIFY z > 2 ORDER BY 1, 2;

-- daily_active_customers
SELECT scan_time::DATE AS day, count(DISTINCT customer_id) AS customers FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- shipments_by_service
SELECT service, count(DISTINCT shipment_id) AS shipments FROM scans GROUP BY 1 ORDER BY 1;

-- distinct_pairs
SELECT count(DISTINCT (depot, scanner_id)) AS scanners FROM scans;

-- top_customers
SELECT customer_id, count(*) AS n, sum(charge) AS revenue FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY revenue DESC, 1 LIMIT 20;

-- customer_deciles
WITH c AS (SELECT customer_id, sum(charge) AS revenue FROM scans WHERE event = 'pickup' GROUP BY 1) SELECT decile, count(*) AS customers, sum(revenue) AS revenue FROM (SELECT revenue, ntile(10) OVER (ORDER BY revenue DESC, customer_id) AS decile FROM c) GROUP BY 1 ORDER BY 1;

-- repeat_customers
SELECT avg((n > 1)::INT) AS repeat_rate, count(*) AS customers FROM (SELECT customer_id, count(*) AS n FROM scans WHERE event = 'pickup' GROUP BY 1);

-- new_customers_per_day
SELECT first_day, count(*) AS customers FROM (SELECT customer_id, min(scan_time)::DATE AS first_day FROM scans WHERE event = 'pickup' GROUP BY 1) GROUP BY 1 ORDER BY 1;

-- churned_customers
SELECT count(*) AS churned FROM (SELECT customer_id FROM scans WHERE scan_time < '2026-12-16' EXCEPT SELECT customer_id FROM scans WHERE scan_time >= '2026-12-16');

-- funnel_counts
SELECT service, count(*) FILTER (WHERE event = 'pickup') AS picked_up, count(*) FILTER (WHERE event = 'sorted') AS sorted, count(*) FILTER (WHERE event = 'delivered') AS delivered FROM scans GROUP BY 1 ORDER BY 1;

-- funnel_by_shipment
WITH s AS (SELECT shipment_id, bool_or(event = 'pickup') AS a, bool_or(event = 'sorted') AS b, bool_or(event = 'delivered') AS c FROM scans GROUP BY 1) SELECT count_if(a) AS picked_up, count_if(a AND b) AS sorted, count_if(a AND b AND c) AS delivered FROM s;

-- transit_self_join
SELECT p.service, count(*) AS n, avg(date_diff('second', p.scan_time, d.scan_time)) / 3600 AS hours FROM scans p JOIN scans d ON d.shipment_id = p.shipment_id WHERE p.event = 'pickup' AND d.event = 'delivered' GROUP BY 1 ORDER BY 1;

-- transit_any_value
SELECT service, count(*) AS n, avg(hours) AS hours FROM (SELECT shipment_id, any_value(service) AS service, date_diff('hour', min(scan_time), max(scan_time)) AS hours FROM scans GROUP BY 1 HAVING count(*) = 6) GROUP BY 1 ORDER BY 1;

-- lanes_arg_max
SELECT origin, destination, count(*) AS n FROM (SELECT shipment_id, arg_min(depot, scan_time) AS origin, arg_max(depot, scan_time) AS destination FROM scans GROUP BY 1) GROUP BY ALL ORDER BY n DESC, 1, 2 LIMIT 20;

-- latest_status_max_by
SELECT status, count(*) AS n FROM (SELECT shipment_id, max_by(event, scan_time) AS status FROM scans GROUP BY 1) GROUP BY 1 ORDER BY 1;

-- latest_status_distinct_on
SELECT DISTINCT ON (shipment_id) shipment_id, event, depot, scan_time FROM scans WHERE customer_id = 12345 ORDER BY shipment_id, scan_time DESC;

-- route_string_agg
SELECT shipment_id, string_agg(depot, ' > ' ORDER BY scan_time) AS route FROM scans WHERE customer_id = 12345 GROUP BY 1 ORDER BY 1;

-- dwell_between_scans
SELECT event, count(*) AS n, avg(epoch(gap)) / 3600 AS hours FROM (SELECT event, lead(scan_time) OVER (PARTITION BY shipment_id ORDER BY scan_time) - scan_time AS gap FROM scans WHERE scan_time >= '2026-12-24') WHERE gap IS NOT NULL GROUP BY 1 ORDER BY 1;

-- undelivered_not_exists
SELECT service, count(*) AS n FROM scans p WHERE event = 'pickup' AND NOT EXISTS (SELECT 1 FROM scans d WHERE d.shipment_id = p.shipment_id AND d.event = 'delivered') GROUP BY 1 ORDER BY 1;

-- duplicate_scans
SELECT count(*) AS duplicated FROM (SELECT shipment_id, event FROM scans WHERE scan_time >= '2026-12-24' GROUP BY ALL HAVING count(*) > 1);

-- weight_percentiles
SELECT service, median(weight_kg) AS p50, quantile_cont(weight_kg, 0.9) AS p90, quantile_cont(weight_kg, 0.99) AS p99 FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- percentile_list
SELECT service, quantile_cont(weight_kg, [0.5, 0.9, 0.99]) AS p FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- correlation
SELECT service, corr(weight_kg, charge) AS r, stddev(charge) AS spread FROM scans WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- commonest_service
SELECT region, mode(service) AS service FROM scans JOIN depots USING (depot) GROUP BY 1 ORDER BY 1;

-- pivot_case
SELECT region, sum(CASE WHEN service = 'ground' THEN charge ELSE 0 END) AS ground, sum(if(service = 'express', charge, 0)) AS express FROM scans JOIN depots USING (depot) WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- unpivot_clause
SELECT * FROM (SELECT service, avg(weight_kg) AS kg, avg(charge) AS price FROM scans GROUP BY 1) UNPIVOT (value FOR metric IN (kg, price)) ORDER BY 1, 2;

-- asof_fuel_surcharge
SELECT service, sum(charge * rate) AS surcharge FROM scans s ASOF JOIN (VALUES (TIMESTAMP '2026-12-01', 0.05), (TIMESTAMP '2026-12-10', 0.07), (TIMESTAMP '2026-12-20', 0.06)) AS f(since, rate) ON s.scan_time >= f.since WHERE event = 'pickup' GROUP BY 1 ORDER BY 1;

-- json_extract
WITH d AS (SELECT depot, '{"region": "' || region || '"}' AS attrs FROM depots) SELECT json_extract_string(attrs, '$.region') AS region, count(*) AS n FROM scans JOIN d USING (depot) GROUP BY 1 ORDER BY 1;

-- json_arrow
WITH d AS (SELECT depot, '{"region": "' || region || '"}' AS attrs FROM depots) SELECT attrs ->> 'region' AS region, count(*) AS n FROM scans JOIN d USING (depot) GROUP BY 1 ORDER BY 1;

-- regexp_extract
SELECT regexp_extract(depot, 'D(\d)', 1) AS hundred, count(*) AS n FROM scans GROUP BY 1 ORDER BY 1;

-- try_cast_substring
SELECT try_cast(substr(depot, 2) AS INT) // 100 AS hundred, count(*) AS n FROM scans GROUP BY 1 ORDER BY 1;

-- thresholds_unnest
SELECT minutes, avg((date_diff('minute', promised_time, scan_time) > minutes)::INT) AS share FROM scans CROSS JOIN unnest([0, 30, 120]) AS t(minutes) WHERE event = 'delivered' GROUP BY 1 ORDER BY 1;

-- total_row_union
SELECT service, count(*) AS n FROM scans GROUP BY 1 UNION ALL SELECT 'total', count(*) FROM scans ORDER BY 1;

-- fetch_first
SELECT depot, count(*) AS n FROM scans GROUP BY 1 ORDER BY n DESC FETCH FIRST 10 ROWS ONLY;

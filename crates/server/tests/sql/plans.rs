//! Properties of plans, as `EXPLAIN` shows them.

use crate::cluster::Cluster;

const RATES: &str = "WITH rates AS (SELECT *, parcel_id / route_id AS rate FROM parcels)";

#[tokio::test]
async fn inlined_column_is_computed_once() {
    let cluster = Cluster::start(1, 0.0).await;
    for sql in [
        "SELECT rate, rate + 1, CASE WHEN rate > 0 THEN rate END FROM rates",
        "SELECT rate, sum(rate + 1), max(rate) FILTER (WHERE is_express) FROM rates GROUP BY rate",
        "SELECT rate FROM rates ORDER BY rate",
        "SELECT rate, count(*) FROM rates JOIN events ON rate = event_id GROUP BY rate",
    ] {
        let plan = cluster.fetch_plan(&format!("{RATES} {sql}")).await;
        // The operator above the scan reads the divisor once, and does not pass it on.
        let reader = plan.lines().take_while(|line| !line.contains("Scan parcels")).last().unwrap();
        assert!(reader.contains(" / ") && reader.matches("route_id").count() == 1, "{plan}");
    }
}

#[tokio::test]
async fn nested_inlined_columns_do_not_grow_exponentially() {
    let enclose = |sql, _| format!("SELECT CASE WHEN x > 1 THEN x / x ELSE x END AS x FROM ({sql}) q");
    let sql = (0..30).fold("SELECT route_id AS x FROM parcels".to_owned(), enclose);
    let plan = Cluster::start(1, 0.0).await.fetch_plan(&sql).await;
    assert!(plan.contains(" / ") && plan.len() < 100_000, "{plan}");
}

#[tokio::test]
async fn guarded_range_join_has_a_key() {
    let sql = "SELECT count(*) FROM generate_series(1, 200) a, generate_series(1, 200) b
        WHERE a <> b AND (b || '')::bigint BETWEEN a AND a + 3";
    let plan = Cluster::start(1, 0.0).await.fetch_plan(sql).await;
    assert!(plan.contains("get_cell"), "{plan}");
}

#[tokio::test]
async fn join_order_does_not_depend_on_the_written_order() {
    let cluster = Cluster::start(2, 0.0).await;
    let (mut tables, mut scan_orders) = (["events e", "parcels p", "routes r"], Vec::new());
    for index in [1, 2, 1, 2, 1, 2] {
        tables.swap(0, index);
        let conditions = "e.parcel_id = p.parcel_id AND p.route_id = r.route_id AND r.route_id < 10";
        let plan = cluster
            .fetch_plan(&format!("SELECT count(*) FROM {} WHERE {conditions}", tables.join(", ")))
            .await;
        assert!(!plan.contains("Join on true"), "{plan}");
        scan_orders.push(Vec::from_iter(plan.split("Scan ").skip(1).map(|scan| scan[..6].to_owned())));
    }
    assert!(scan_orders.iter().all(|order| order.len() == 3 && *order == scan_orders[0]), "{scan_orders:?}");
}

#[tokio::test]
async fn lookup_filters_both_sides() {
    let cluster = Cluster::start(2, 0.0).await;
    for join in ["JOIN", "LEFT JOIN"] {
        let sql = format!("SELECT * FROM parcels p {join} events e USING (parcel_id) WHERE p.parcel_id = 42");
        let plan = cluster.fetch_plan(&sql).await;
        let is_filtered_scan = |line: &&str| line.contains("Scan ") && line.contains("parcel_id = 42");
        assert_eq!(plan.lines().filter(is_filtered_scan).count(), 2, "{plan}");
    }
}

#[tokio::test]
async fn date_of_timestamp_becomes_a_range() {
    let sql = "SELECT count(*) FROM events WHERE scanned_at::date = '2026-02-01'";
    let plan = Cluster::start(1, 0.0).await.fetch_plan(sql).await;
    assert!(
        plan.contains("(scanned_at >= 2026-02-01T00:00:00) AND (scanned_at < 2026-02-02T00:00:00)"),
        "{plan}"
    );
}

#[tokio::test]
async fn false_predicate_reads_nothing() {
    let sql = "SELECT count(*) FROM events JOIN parcels USING (parcel_id) WHERE 1 = 0";
    let plan = Cluster::start(1, 0.0).await.fetch_plan(sql).await;
    assert!(!plan.contains("Scan"), "{plan}");
}

#[tokio::test]
async fn unfiltered_count_reads_no_column() {
    let plan = Cluster::start(1, 0.0).await.fetch_plan("SELECT count(*) FROM events").await;
    assert!(plan.contains("Scan events []"), "{plan}");
}

//! Formats the plan and the estimates of `--dry-run`, as text and as JSON.

use lazyjoin_model::{JobRequest, JoinSpec, RefreshKind, Side, Work};
use lazyjoin_protocol::forecast::{Forecast, InputForecast, StoreForecast};
use serde_json::{Value, json};

use crate::console::table;
use crate::outcome::{CliError, CliResult, Report};
use crate::stages;
use crate::summary::{extend, job_json, refresh_json, refresh_line};
use crate::units::{count, rate, size, time};

pub fn report(request: &JobRequest, forecast: &Forecast) -> CliResult {
    let Work::Join(join) = &request.work else { unreachable!("only a join has a dry run") };
    let columns = lazyjoin_rows::columns(&forecast.result).map_err(CliError::failed)?;

    // The sizes of a later stage are not known until those before it have run.
    let (mut text, is_one_stage) = (String::new(), join.query.earlier.is_empty());
    let mut json = job_json(request, "planned");
    if join.is_query() {
        let stages = stages::describe(join, &request.into);
        text += &format!(
            "dry run: {}\n{}",
            count(join.query.earlier.len() as u64 + 1, "stage"),
            stages.text
        );
        extend(&mut json, stages.json);
    } else {
        let (how, keys) = (join.spec.how, stages::keys(&join.spec.on));
        text += &format!("dry run: {how} join on {keys}, into `{}`\n", request.into);
    }
    for side in join.spec.sides().filter(|_| is_one_stage) {
        text += &input_text(side, &join.tables[side], &join.spec, &forecast.inputs[side]);
    }
    let rows = columns.iter().map(|(name, kind)| [name.clone(), kind.clone()]);
    text += &format!("\n{}\n", table(["column", "type"], 2, rows));
    text.extend(refresh_line(&forecast.refresh));
    if forecast.refresh.as_ref().is_some_and(|it| it.kind != RefreshKind::Full) {
        text += "         the other figures are those of a full join\n";
    }
    text.extend(is_one_stage.then(|| plan_text(forecast)));
    text += "nothing was published\n";

    json.as_object_mut().expect("it is an object").remove("job");
    let column = |(name, kind)| json!({ "name": name, "type": kind });
    let input = |side| input_json(&join.spec.predicates[side], &forecast.inputs[side]);
    let details = json!({
        "inputs": { "left": input(Side::Left), "right": input(Side::Right) },
        "workers": forecast.workers,
        "partitions": forecast.partitions,
        "local_hot_partitions": forecast.local_hot_partitions,
        "popular_keys": forecast.popular_keys,
        "expected_shuffled_bytes": forecast.shuffled_bytes,
        "expected_copied_bytes": forecast.copied_bytes,
        "expected_downloaded_bytes": forecast.store.as_ref().map_or(0, |it| it.downloaded_bytes),
        "expected_merging_seconds": forecast.time.and(forecast.store.as_ref()).map(|it| it.merging_time.as_secs_f64()),
        "expected_seconds": forecast.time.map(|time| time.as_secs_f64()),
        "links_bytes_per_second": forecast.throughput.as_ref().map(|throughput| throughput.bytes_per_second),
    });
    json["columns"] = columns.into_iter().map(column).collect();
    if is_one_stage {
        extend(&mut json, details);
    }
    extend(&mut json, refresh_json(&forecast.refresh));
    Ok(Report { text, json })
}

fn input_text(side: Side, name: &str, spec: &JoinSpec, input: &InputForecast) -> String {
    let (rows, files) = (count(input.rows, "row"), count(input.files, "file"));
    let mut text = format!("\n{side} `{name}`: {rows}, {} in {files}\n", size(input.bytes));
    text.extend(spec.predicates[side].iter().map(|predicate| format!("  where:  {predicate}\n")));
    text += &format!(
        "  reads:  {}; from {}, as {}\n  ships:  about {}, {}\n",
        input.columns_read.join(", "),
        count(input.files_read, "file"),
        count(input.splits, "split"),
        count(input.estimate.rows, "row"),
        size(input.estimate.bytes()),
    );
    text
}

fn plan_text(forecast: &Forecast) -> String {
    let popular_keys = match (forecast.local_hot_partitions, forecast.popular_keys) {
        (0, _) => String::new(),
        (all, _) if all == forecast.partitions => "; the small side goes to every worker".into(),
        (_, keys) => format!("; rows stay where they are for {}", count(keys, "popular key")),
    };
    let expected = match (forecast.time, &forecast.throughput) {
        (Some(expected), Some(throughput)) => format!(
            "about {}, on links that carry {} in all, as measured {}",
            time(expected),
            rate(throughput.bytes_per_second),
            throughput.job.as_ref().map_or("just now".into(), |job| format!("by job {job}")),
        ),
        _ if forecast.workers == 1 => "not known: it depends on this machine, not on links".into(),
        _ => "not known: no join has measured the links yet".to_owned(),
    };
    let store = forecast.store.as_ref().map(store_line).unwrap_or_default();
    format!(
        "plan:    {} on {}{popular_keys}\n\
         traffic: about {} shuffled, and {} copied if the result is as large as its input\n\
         {store}time:    {expected}\n",
        count(forecast.partitions.into(), "partition"),
        count(forecast.workers, "worker"),
        size(forecast.shuffled_bytes),
        size(forecast.copied_bytes),
    )
}

fn store_line(store: &StoreForecast) -> String {
    let transfer = |bytes: u64, verb, each: Option<u64>| {
        let measured = each.map(|it| format!(" at {} a worker", rate(it))).unwrap_or_default();
        (bytes > 0).then(|| format!("{} {verb}{measured}", size(bytes)))
    };
    let parts = [
        transfer(store.downloaded_bytes, "downloaded", store.rates.download_bytes_per_second),
        transfer(store.uploaded_bytes, "uploaded", store.rates.upload_bytes_per_second),
        (!store.merging_time.is_zero())
            .then(|| format!("{} to merge small files", time(store.merging_time))),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten()).join(", ");
    if parts.is_empty() { parts } else { format!("store:   about {parts}\n") }
}

fn input_json(predicate: &Option<String>, input: &InputForecast) -> Value {
    json!({
        "files": input.files,
        "rows": input.rows,
        "bytes": input.bytes,
        "where": predicate,
        "files_read": input.files_read,
        "columns_read": input.columns_read,
        "splits": input.splits,
        "expected_rows": input.estimate.rows,
        "expected_bytes": input.estimate.bytes(),
    })
}

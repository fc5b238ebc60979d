//! Every join type against a reference that tests each pair of rows with equal keys.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use plimsoll_operators::join::{
    CachingProbe, HashJoin, HotBuildRows, IndexedJoin, JoinPlan, TablePhase, list_final_sources,
};
use plimsoll_operators::pipeline::{Operator, Output};
use plimsoll_page::{Batch, CodedBatch, CodedColumn, hash_rows, unmix};
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::NodeMetrics;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::{JoinColumn, JoinKey, JoinSpec, RowOutput};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::harness::{Harness, MODES, Mode};
use crate::tables::{
    Row, TYPES, assert_same_rows, build_batches, create_value, draw_value, list_rows, normalize_value,
};

/// `emits_pairs`, `probe_rows` and `build_rows`.
type JoinType = (bool, RowOutput, RowOutput);
const INNER: JoinType = (true, RowOutput::None, RowOutput::None);
const JOIN_TYPES: [JoinType; 10] = [
    INNER,
    (true, RowOutput::Unmatched, RowOutput::None),
    (true, RowOutput::None, RowOutput::Unmatched),
    (true, RowOutput::Unmatched, RowOutput::Unmatched),
    (false, RowOutput::Matched, RowOutput::None),
    (false, RowOutput::Unmatched, RowOutput::None),
    (false, RowOutput::Marked, RowOutput::None),
    (false, RowOutput::None, RowOutput::Matched),
    (false, RowOutput::None, RowOutput::Unmatched),
    (false, RowOutput::None, RowOutput::Marked),
];

/// Both tables have an `Int32` for the residual, a payload, and then the keys.
const FIRST_KEY: usize = 2;

struct Case {
    types: Vec<DataType>,
    probe: Vec<Row>,
    build: Vec<Row>,
    nulls_match: bool,
    /// Whether a pair also needs the probe row's first column to be less than the build row's.
    has_residual: bool,
}

impl Case {
    fn draw(
        random: &mut StdRng,
        key_types: &[DataType],
        row_counts: [usize; 2],
        distinct_count: u32,
    ) -> Self {
        let types = [&[DataType::Int32, TYPES.choose(random).unwrap().clone()], key_types].concat();
        let [probe, build] = row_counts.map(|row_count| {
            let draw_row = |_| {
                let mut row = vec![
                    draw_value(random, &types[0], 100, 0.1),
                    draw_value(random, &types[1], 1 << 20, 0.1),
                ];
                let key_index = random.random_range(0..distinct_count);
                for key_type in key_types {
                    // Some keys differ in just one column.
                    let value = create_value(key_type, key_index + u32::from(random.random_bool(0.1)));
                    row.push(if random.random_bool(0.01) { Scalar::Null } else { value });
                }
                row
            };
            (0..row_count).map(draw_row).collect()
        });
        Self { types, probe, build, nulls_match: false, has_residual: false }
    }

    fn build_spec(&self, (emits_pairs, probe_rows, build_rows): JoinType) -> JoinSpec {
        let columns = 0..self.types.len();
        let mut output = Vec::new();
        output.extend(
            columns.clone().map(JoinColumn::Probe).filter(|_| emits_pairs || probe_rows != RowOutput::None),
        );
        output.extend(
            columns.clone().map(JoinColumn::Build).filter(|_| emits_pairs || build_rows != RowOutput::None),
        );
        output.extend([probe_rows, build_rows].contains(&RowOutput::Marked).then_some(JoinColumn::Mark));
        let create_key =
            |column| JoinKey { probe_column: column, build_column: column, nulls_match: self.nulls_match };
        let residual = Expr::build_call(
            Function::Less,
            vec![Expr::Column(0), Expr::Column(columns.end)],
            DataType::Boolean,
        );
        JoinSpec {
            estimates: vec![],
            keys: columns.skip(FIRST_KEY).map(create_key).collect(),
            residual: self.has_residual.then_some(residual),
            emits_pairs,
            probe_rows,
            build_rows,
            output,
            build_position_column: None,
            hot_key_stage: None,
            sharing: None,
        }
    }

    fn compute_reference(&self, spec: &JoinSpec) -> Vec<Row> {
        let get_key = |row: &Row| row[FIRST_KEY..].iter().map(normalize_value).collect::<Row>();
        let mut build_indexes = HashMap::<Row, Vec<usize>>::new();
        self.build
            .iter()
            .enumerate()
            .for_each(|(index, row)| build_indexes.entry(get_key(row)).or_default().push(index));
        let mut result = Vec::new();
        let mut emit = |probe: Option<&Row>, build: Option<&Row>, mark: bool| {
            let get_value = |column: &JoinColumn| match *column {
                JoinColumn::Probe(column) => probe.map_or(Scalar::Null, |row| row[column].clone()),
                JoinColumn::Build(column) => build.map_or(Scalar::Null, |row| row[column].clone()),
                JoinColumn::Mark => Scalar::Boolean(mark),
            };
            result.push(spec.output.iter().map(get_value).collect());
        };
        let is_emitted = |rows, is_matched: bool| {
            matches!(
                (rows, is_matched),
                (RowOutput::Marked, _) | (RowOutput::Matched, true) | (RowOutput::Unmatched, false)
            )
        };
        let mut build_matches = vec![false; self.build.len()];
        for probe in &self.probe {
            let (key, mut is_matched) = (get_key(probe), false);
            for &index in build_indexes
                .get(&key)
                .filter(|_| self.nulls_match || !key.contains(&Scalar::Null))
                .into_iter()
                .flatten()
            {
                let build = &self.build[index];
                if !self.has_residual
                    || matches!((&probe[0], &build[0]), (Scalar::Integer(a), Scalar::Integer(b)) if a < b)
                {
                    (is_matched, build_matches[index]) = (true, true);
                    if spec.emits_pairs {
                        emit(Some(probe), Some(build), true);
                    }
                }
            }
            if is_emitted(spec.probe_rows, is_matched) {
                emit(Some(probe), None, is_matched);
            }
        }
        for (build, is_matched) in self
            .build
            .iter()
            .zip(build_matches)
            .filter(|(_, is_matched)| is_emitted(spec.build_rows, *is_matched))
        {
            emit(None, Some(build), is_matched);
        }
        result
    }

    fn check(&self, join_type: JoinType, mode: Mode, seed: u64) -> NodeMetrics {
        self.check_rounds(join_type, Harness::new(mode, 128 << 10, seed), seed).0
    }

    /// Also returns how many rounds emitted rows.
    fn check_rounds(&self, join_type: JoinType, harness: Harness, seed: u64) -> (NodeMetrics, usize) {
        let (spec, random) = (self.build_spec(join_type), &mut StdRng::seed_from_u64(seed));
        let (mut batches, mut source_row_counts) = (Vec::new(), Vec::new());
        {
            let join = create_join(&harness, &spec, &self.types, &self.types);
            harness.push_batches(&*join, &build_batches(random, &self.types, &self.build)).unwrap();
            if !join.is_output_empty() {
                let table_phase = TablePhase::new(join);
                harness.drain_source(&*table_phase).unwrap();
                batches = harness
                    .push_batches(&*table_phase.probe_phase, &build_batches(random, &self.types, &self.probe))
                    .unwrap();
                for source in list_final_sources(table_phase.probe_phase.clone()) {
                    let emitted = harness.drain_source(&*source).unwrap();
                    source_row_counts.push(emitted.iter().map(|batch| batch.row_count).sum::<usize>());
                    batches.extend(emitted);
                }
            }
        }
        let description = format!("seed {seed}, {:?}, {:?}, {spec:?}", harness.mode, self.types);
        assert_same_rows(&list_rows(&batches), &self.compute_reference(&spec), &description);
        // The first source ends the first pass. Each round then has three, and the pairs have the last.
        let rounds = source_row_counts.get(1..).unwrap_or_default().chunks_exact(3);
        (harness.finish(), rounds.filter(|row_counts| row_counts.iter().sum::<usize>() > 0).count())
    }
}

impl Case {
    /// Draws probe rows of which `ordered_share` match build rows near their own position. A few keys are duplicate.
    fn draw_in_similar_order(random: &mut StdRng, key_types: &[DataType], ordered_share: f64) -> Self {
        const BUILD_ROW_COUNT: u32 = 6000;
        let mut case =
            Self::draw(random, key_types, [5 * BUILD_ROW_COUNT as usize, BUILD_ROW_COUNT as usize], 1);
        case.types[1] = DataType::Utf8View;
        let set_values = |row: &mut Row, index: u32| {
            let keys =
                row[FIRST_KEY..].iter_mut().zip(key_types).filter(|(value, _)| **value != Scalar::Null);
            for (value, key_type) in keys {
                *value = match key_type {
                    DataType::Utf8View => Scalar::Text(format!("key {index:012}")),
                    _ => create_value(key_type, index),
                };
            }
            row[1] = Scalar::Text((index % 7).to_string());
        };
        for (row, index) in case.build.iter_mut().zip(0..) {
            set_values(
                row,
                if random.random_bool(0.02) { random.random_range(0..BUILD_ROW_COUNT) } else { index },
            );
        }
        for (row, index) in case.probe.iter_mut().zip(0..) {
            let indexes = if random.random_bool(ordered_share) {
                index / 5..index / 5 + 200
            } else {
                0..BUILD_ROW_COUNT
            };
            set_values(row, random.random_range(indexes));
        }
        case
    }

    /// Joins with every build partition cold. Returns whether some probe row hit a cache.
    fn check_caching(&self, join_type: JoinType, mode: Mode, seed: u64) -> bool {
        // The lanes end after each call.
        let check_calls =
            |harness, batch_count| self.check_probe_calls(join_type, harness, seed, batch_count);
        let create_harness = || Harness::new(mode, 512 << 10, seed);
        let has_hits = [usize::MAX, 4].map(|batch_count| check_calls(create_harness(), batch_count));
        // With several lanes, their timing decides what is revoked, and so whether any row hits.
        has_hits.contains(&true)
            || mode == Mode::Revoked && check_calls(create_harness().with_one_lane(), usize::MAX)
    }

    /// Like [`Self::check_caching`], with `batch_count` probe batches in each call.
    fn check_probe_calls(
        &self,
        join_type: JoinType,
        harness: Harness,
        seed: u64,
        batch_count: usize,
    ) -> bool {
        let spec = JoinSpec { build_position_column: Some(self.types.len()), ..self.build_spec(join_type) };
        let (mode, random) = (harness.mode, &mut StdRng::seed_from_u64(seed));
        let build_types = [&self.types[..], &[DataType::Int32]].concat();
        let add_position = |(row, index): (&Row, i128)| {
            [&row[..], &[Scalar::Integer(index / [150, 750][seed as usize / 2 % 2] - 3)]].concat()
        };
        let build: Vec<_> = self.build.iter().zip(0..).map(add_position).collect();
        let join = create_join(&harness, &spec, &self.types, &build_types);
        harness.context.memory.set_random_refusals(1.0, seed);
        harness.push_batches(&*join, &build_batches(random, &build_types, &build)).unwrap();
        harness
            .context
            .memory
            .set_random_refusals(if mode == Mode::RandomRefusals { 0.1 } else { 0.0 }, seed);
        let table_phase = TablePhase::new(join);
        let Some(probe) = CachingProbe::try_new(&table_phase, 20 * self.build.len() as u64) else {
            return false;
        };
        let mut batches: Vec<_> = build_batches(random, &self.types, &self.probe)
            .chunks(batch_count)
            .flat_map(|chunk| harness.push_batches(&*probe, chunk).unwrap())
            .collect();
        batches.extend(harness.drain_source(&*probe).unwrap());
        for source in list_final_sources(table_phase.probe_phase.clone()) {
            batches.extend(harness.drain_source(&*source).unwrap());
        }
        assert_same_rows(
            &list_rows(&batches),
            &self.compute_reference(&spec),
            &format!("seed {seed}, {mode:?}, {spec:?}"),
        );
        drop((table_phase, probe));
        harness.finish().cache_hit_count > 0
    }
}

/// Runs `check` with a generator and seed for each join type, with and without a residual.
fn for_each_join_type(base_seed: u64, check: impl Fn(&mut StdRng, JoinType, bool, u64) + Sync) {
    std::thread::scope(|scope| {
        for (join_type, seed) in JOIN_TYPES.into_iter().zip((base_seed..).step_by(2)) {
            let check = &check;
            scope.spawn(move || {
                [false, true].map(|has_residual| {
                    let seed = seed + u64::from(has_residual);
                    check(&mut StdRng::seed_from_u64(seed), join_type, has_residual, seed)
                })
            });
        }
    });
}

fn create_join(
    harness: &Harness,
    spec: &JoinSpec,
    probe_types: &[DataType],
    build_types: &[DataType],
) -> Arc<HashJoin> {
    // With several lanes, the estimate makes the join partition its input from the start. A join that may cache does
    // so anyway, and would sample too few rows.
    let estimated_row_count =
        if harness.context.lane_count == 1 || spec.build_position_column.is_some() { 0 } else { 3_000_000 };
    let plan = Arc::new(JoinPlan::new(spec, probe_types, build_types).unwrap());
    HashJoin::new(&harness.context, spec, plan, estimated_row_count)
}

#[test]
fn joins_every_type_in_every_mode() {
    for (mode, base_seed) in MODES.into_iter().zip((0..).step_by(100)) {
        for_each_join_type(base_seed, |random, join_type, has_residual, seed| {
            for key_types in [&[DataType::Int64][..], &[DataType::Utf8View, DataType::Int32]] {
                let case = Case { has_residual, ..Case::draw(random, key_types, [14_000, 12_000], 9000) };
                let metrics = case.check(join_type, mode, seed);
                assert_eq!(metrics.spilled_bytes > 0, mode != Mode::LargePool, "{mode:?}");
                assert_eq!(metrics.recursion_depth > 0, mode == Mode::AllRefused, "{mode:?}");
            }
        });
    }
}

#[test]
fn joins_an_unpartitioned_build_input_in_every_mode() {
    for (mode, base_seed) in MODES.into_iter().zip((9000..).step_by(100)) {
        let spilled_count = AtomicUsize::new(0);
        for_each_join_type(base_seed, |random, join_type, has_residual, seed| {
            let key_type = [DataType::Int64, DataType::Utf8View].choose(random).unwrap().clone();
            let mut case = Case { has_residual, ..Case::draw(random, &[key_type], [9000, 6000], 5000) };
            if random.random_bool(0.7) {
                case.build.retain(|row| row[FIRST_KEY] != Scalar::Null);
            }
            let harness = Harness::new(mode, 4 << 20, seed).with_one_lane();
            let (metrics, _) = case.check_rounds(join_type, harness, seed);
            spilled_count.fetch_add((metrics.spilled_bytes > 0).into(), Relaxed);
        });
        let is_memory_short = ![Mode::LargePool, Mode::SmallPool].contains(&mode);
        assert_eq!(spilled_count.into_inner() > 0, is_memory_short, "{mode:?}");
    }
}

#[test]
fn joins_consecutive_probe_rows_with_equal_keys() {
    for_each_join_type(9600, |random, join_type, nulls_match, seed| {
        for key_count in [1, 1, 2] {
            let key_types = Vec::from_iter((0..key_count).map(|_| TYPES.choose(random).unwrap().clone()));
            let mut case = Case { nulls_match, ..Case::draw(random, &key_types, [6000, 400], 500) };
            let mut build_keys = HashSet::<Row>::new();
            case.build
                .retain(|row| build_keys.insert(row[FIRST_KEY..].iter().map(normalize_value).collect()));
            for row in (1..case.probe.len()).filter(|_| random.random_bool(0.9)) {
                let keys = case.probe[row - 1][FIRST_KEY..].to_vec();
                case.probe[row].splice(FIRST_KEY.., keys);
            }
            case.check(join_type, Mode::LargePool, seed);
        }
    });
}

#[test]
fn joins_cold_partitions_in_rounds() {
    for (mode, base_seed) in [(Mode::SmallPool, 600), (Mode::Revoked, 700)] {
        let total_round_count = AtomicUsize::new(0);
        for_each_join_type(base_seed, |random, join_type, has_residual, seed| {
            let mut case =
                Case { has_residual, ..Case::draw(random, &[DataType::Int64], [45_000, 30_000], 40_000) };
            case.types[1] = DataType::Int64;
            case.probe
                .iter_mut()
                .chain(&mut case.build)
                .for_each(|row| row[1] = Scalar::Integer(random.random::<i64>().into()));
            let harness = Harness::new(mode, 400 << 10, seed);
            let (_, round_count) = case.check_rounds(join_type, harness, seed);
            total_round_count.fetch_add(round_count, Relaxed);
        });
        assert!(total_round_count.into_inner() > 0, "{mode:?} had no round");
    }
}

#[test]
fn loads_the_cold_partition_of_a_hot_probe_key() {
    const HOT_ROW_COUNT: usize = 100_000;
    for (join_type, seed) in JOIN_TYPES.into_iter().zip(800..) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(random, &[DataType::Int64], [HOT_ROW_COUNT + 10_000, 2000], 1 << 20);
        case.build[0][FIRST_KEY] = Scalar::Integer(-7);
        case.probe[..HOT_ROW_COUNT].iter_mut().for_each(|row| row[FIRST_KEY] = Scalar::Integer(-7));
        case.probe.shuffle(random);
        let (spec, harness) = (case.build_spec(join_type), Harness::new(Mode::LargePool, 0, seed));
        let (memory, types) = (&harness.context.memory, &case.types);
        let join = create_join(&harness, &spec, types, types);
        memory.set_random_refusals(1.0, seed);
        harness.push_batches(&*join, &build_batches(random, types, &case.build)).unwrap();
        let table_phase = TablePhase::new(join);
        harness.drain_source(&*table_phase).unwrap();
        memory.set_random_refusals(0.0, seed);
        // The first half leaves the table loaded for the second.
        let halves = case.probe.chunks(case.probe.len() / 2).map(|rows| build_batches(random, types, rows));
        let mut batches: Vec<_> =
            halves.flat_map(|half| harness.push_batches(&*table_phase.probe_phase, &half).unwrap()).collect();
        // No partition had a table at first, so only a loaded one has matched rows by now.
        let has_matched = batches.iter().any(|batch| batch.row_count > 0);
        if join_type == INNER || join_type == (false, RowOutput::Matched, RowOutput::None) {
            assert!(has_matched, "{join_type:?}");
        }
        // Half of the cases lose the table again before its stored probe rows are joined.
        if seed % 2 == 1 {
            plimsoll_memory::Revocable::revoke(&*table_phase.probe_phase, usize::MAX);
        }
        for source in list_final_sources(table_phase.probe_phase.clone()) {
            batches.extend(harness.drain_source(&*source).unwrap());
        }
        assert_same_rows(&list_rows(&batches), &case.compute_reference(&spec), &format!("{join_type:?}"));
        drop(table_phase);
        harness.finish();
    }
}

#[test]
fn caches_the_build_rows_that_are_probed_together() {
    for (mode, base_seed) in MODES.into_iter().zip((8000..).step_by(100)) {
        let cached_count = AtomicUsize::new(0);
        for_each_join_type(base_seed, |random, join_type, has_residual, seed| {
            let key_types =
                [&[DataType::Int64][..], &[DataType::Int32, DataType::Int64], &[DataType::Utf8View]];
            let case = Case::draw_in_similar_order(random, key_types[seed as usize % 3], 0.95);
            let case = Case { has_residual, nulls_match: random.random_bool(0.2), ..case };
            cached_count.fetch_add(case.check_caching(join_type, mode, seed).into(), Relaxed);
        });
        assert_eq!(cached_count.into_inner() > 0, mode != Mode::AllRefused, "{mode:?}");
    }
}

/// Delays the first lane that works on the cache, at each yield of that work.
struct StallingProbe<'a> {
    probe: Arc<CachingProbe>,
    stalled_lane: OnceLock<usize>,
    harness: &'a Harness,
    /// That of reservations during the first delay, in which the lane holds the memory of a conversion.
    refusal_probability: f64,
}

struct StallingOutput<'a> {
    output: &'a mut dyn Output,
    probe: &'a StallingProbe<'a>,
}

impl Operator for StallingProbe<'_> {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.probe.push(batch, &mut StallingOutput { output, probe: self })
    }
}

impl Output for StallingOutput<'_> {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        self.output.emit(batch)
    }

    fn yield_cpu(&mut self) -> Result<()> {
        self.output.yield_cpu()
    }

    fn yield_cpu_without_nesting(&mut self) -> Result<()> {
        let StallingProbe { stalled_lane, harness, refusal_probability, .. } = self.probe;
        if stalled_lane.set(self.get_lane()).is_ok() {
            harness.context.memory.set_random_refusals(*refusal_probability, 0);
        }
        if stalled_lane.get() == Some(&self.get_lane()) {
            std::thread::sleep(Duration::from_millis(100));
            harness.context.memory.set_random_refusals(0.0, 0);
        }
        self.yield_cpu()
    }

    fn get_lane(&self) -> usize {
        self.output.get_lane()
    }
}

#[test]
fn lanes_do_not_bypass_the_cache_while_one_stalls() {
    check_hits_with_a_stalled_lane(0.0);
}

#[test]
fn lanes_that_are_refused_memory_leave_their_partitions_to_one_that_has_it() {
    check_hits_with_a_stalled_lane(1.0);
}

fn check_hits_with_a_stalled_lane(refusal_probability: f64) {
    let random = &mut StdRng::seed_from_u64(0);
    let case = Case::draw_in_similar_order(random, &[DataType::Int64], 1.0);
    let spec = JoinSpec { build_position_column: Some(case.types.len()), ..case.build_spec(INNER) };
    let (harness, build_types) =
        (Harness::new(Mode::LargePool, 0, 0), [&case.types[..], &[DataType::Int32]].concat());
    let add_position = |(row, index): (&Row, i128)| [&row[..], &[Scalar::Integer(index / 150)]].concat();
    let build: Vec<_> = case.build.iter().zip(0..).map(add_position).collect();
    let join = create_join(&harness, &spec, &case.types, &build_types);
    harness.context.memory.set_random_refusals(1.0, 0);
    harness.push_batches(&*join, &build_batches(random, &build_types, &build)).unwrap();
    harness.context.memory.set_random_refusals(0.0, 0);
    let probe = CachingProbe::try_new(&TablePhase::new(join), 20 * build.len() as u64).unwrap();
    let batches: Vec<_> =
        case.probe.chunks(100).flat_map(|rows| build_batches(random, &case.types, rows)).collect();
    let probe =
        StallingProbe { probe, stalled_lane: OnceLock::new(), harness: &harness, refusal_probability };
    harness.push_batches(&probe, &batches).unwrap();
    drop(probe);
    let hit_count = harness.finish().cache_hit_count;
    assert!(hit_count > case.probe.len() as u64 / 2, "{hit_count} hits in {} rows", case.probe.len());
}

#[test]
fn builds_tables_during_the_probe_if_its_order_is_random() {
    for_each_join_type(8600, |random, join_type, has_residual, seed| {
        let case = Case { has_residual, ..Case::draw_in_similar_order(random, &[DataType::Int64], 0.0) };
        assert!(!case.check_caching(join_type, MODES[seed as usize % MODES.len()], seed));
    });
}

#[test]
fn copies_the_build_rows_of_hot_keys_from_tables_and_pages() {
    for ((mode, join_type), seed) in
        MODES.into_iter().flat_map(|mode| [(mode, INNER), (mode, JOIN_TYPES[2])]).zip(8700..)
    {
        let random = &mut StdRng::seed_from_u64(seed);
        let case = Case::draw(random, &[DataType::Utf8View, DataType::Int64], [0, 12_000], 3000);
        let batches = build_batches(random, &case.types, &case.build);
        let hashes = batches.iter().flat_map(|batch| hash_rows(&batch.columns[FIRST_KEY..], batch.row_count));
        let is_hot = |(hash, row): &(u64, Row)| hash % 40 == 0 && !row[FIRST_KEY..].contains(&Scalar::Null);
        let (mut hashes, expected): (Vec<_>, Vec<_>) = hashes.zip(case.build.clone()).filter(is_hot).unzip();
        hashes.sort_unstable();
        hashes.dedup();
        let harness = Harness::new(mode, 512 << 10, seed);
        let join = create_join(&harness, &case.build_spec(join_type), &case.types, &case.types);
        harness.push_batches(&*join, &batches).unwrap();
        let table_phase = TablePhase::new(join);
        harness.drain_source(&*table_phase).unwrap();
        let source = HotBuildRows { phase: table_phase.probe_phase.clone(), hashes };
        assert_same_rows(
            &list_rows(&harness.drain_source(&source).unwrap()),
            &expected,
            &format!("{mode:?}"),
        );
    }
}

#[test]
fn joins_on_keys_of_every_type() {
    for (key_type, seed) in TYPES.iter().flat_map(|key_type| [key_type; 6]).zip(0..) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut key_types = vec![key_type.clone()];
        key_types.extend((0..seed % 3).map(|_| TYPES.choose(random).unwrap().clone()));
        let case = Case {
            nulls_match: seed % 6 >= 3,
            has_residual: random.random(),
            ..Case::draw(random, &key_types, [300, 200], 80)
        };
        case.check(JOIN_TYPES[seed as usize % JOIN_TYPES.len()], *MODES.choose(random).unwrap(), seed);
    }
}

/// Without duplicates or a condition, matches are copied as words. Wide payloads split a probe batch into slices.
#[test]
fn joins_unique_build_keys_with_payloads_of_every_type() {
    for (payload_type, base_seed) in TYPES.iter().zip((4000..).step_by(10)) {
        for ((join_type, is_constant), seed) in JOIN_TYPES[..2]
            .iter()
            .flat_map(|&join_type| [(join_type, false), (join_type, true)])
            .zip(base_seed..)
        {
            let random = &mut StdRng::seed_from_u64(seed);
            let mut case = Case::draw(random, &[DataType::Int64], [20_000, 5000], 5050);
            case.types[1] = payload_type.clone();
            for row in case.probe.iter_mut().chain(&mut case.build) {
                row[1] = match is_constant {
                    true if *payload_type == DataType::Utf8View => Scalar::Text("x".repeat(80)),
                    true => create_value(payload_type, 5),
                    false => draw_value(random, payload_type, 1 << 20, 0.1),
                };
            }
            case.build
                .iter_mut()
                .zip(0..)
                .for_each(|(row, index)| row[FIRST_KEY] = create_value(&DataType::Int64, index));
            case.check(
                join_type,
                if is_constant { Mode::LargePool } else { *MODES.choose(random).unwrap() },
                seed,
            );
        }
    }
}

/// A dictionary holds 1,024 values, and strings of up to 24 bytes, or up to 64 of similar lengths, stand in their rows.
#[test]
fn joins_payloads_at_the_limits_of_each_encoding() {
    let distinct_counts = [1, 2, 1024, 1025, 3000].into_iter();
    let cases = distinct_counts.flat_map(|count| {
        [None, Some((0, 9)), Some((4, 24)), Some((4, 25)), Some((56, 64))].map(|lengths| (count, lengths))
    });
    for ((distinct_count, lengths), seed) in cases.zip(7000..) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(random, &[DataType::Int64], [4000, 3500], 5000);
        case.types[1] = if lengths.is_some() { DataType::Utf8View } else { DataType::Int64 };
        for (index, row) in
            [&mut case.probe, &mut case.build].into_iter().flat_map(|rows| rows.iter_mut().enumerate())
        {
            // New values keep arriving until the last rows.
            let value = index * distinct_count / 3500;
            row[1] = match lengths {
                _ if index % 11 == 0 => Scalar::Null,
                None => create_value(&DataType::Int64, value as u32),
                Some((0, _)) if value == 0 => Scalar::Text(String::new()),
                Some((min, max)) => {
                    Scalar::Text(format!("{value:->width$}", width = max - value % (max - min + 1)))
                }
            };
        }
        for (join_type, mode) in
            [(INNER, Mode::LargePool), (JOIN_TYPES[3], Mode::Revoked), (JOIN_TYPES[1], Mode::RandomRefusals)]
        {
            case.check(join_type, mode, seed);
        }
    }
}

#[test]
fn joins_payloads_whose_common_divisor_shrinks() {
    let minimum = i128::from(i64::MIN);
    for ((factor, last_value), seed) in
        [(1_000_000, 0), (1_000_000, 1500), (1 << 40, minimum), (3, 1), (0, minimum)].into_iter().zip(7200..)
    {
        let mut case = Case::draw(&mut StdRng::seed_from_u64(seed), &[DataType::Int64], [8000, 7000], 5000);
        case.types[1] = DataType::Int64;
        for (row, index) in case.probe.iter_mut().chain(&mut case.build).zip(-11_000..) {
            row[1] = if index % 11 == 0 { Scalar::Null } else { Scalar::Integer(index * factor) };
        }
        case.build[6999][1] = Scalar::Integer(last_value);
        case.check(JOIN_TYPES[3], Mode::LargePool, seed);
    }
}

/// A composite key can be chosen to collide. Such keys may differ only in a length, or in any word of their text.
#[test]
fn rejects_distinct_keys_with_equal_hashes() {
    let types = [DataType::Utf8View, DataType::Int64];
    for (other_text, seed) in
        ["a key of 20 bytes...\0", "A key of 20 bytes...", "a key of 20 bytes..!"].into_iter().zip(7300..)
    {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(random, &types, [2, 1], 1);
        let mut keys = ["a key of 20 bytes...", other_text]
            .map(|text| vec![Scalar::Text(text.into()), Scalar::Integer(0)]);
        let mut hash_key =
            |key: &Row| hash_rows(&build_batches(random, &types, std::slice::from_ref(key))[0].columns, 1)[0];
        keys[1][1] = Scalar::Integer(((unmix(hash_key(&keys[0])) ^ unmix(hash_key(&keys[1]))) as i64).into());
        assert_eq!(hash_key(&keys[0]), hash_key(&keys[1]));
        for (row, key) in case.build.iter_mut().chain(&mut case.probe).zip([0, 0, 1]) {
            row.splice(FIRST_KEY.., keys[key].clone());
        }
        assert_eq!(case.check(JOIN_TYPES[1], Mode::LargePool, seed).pair_count, 2);
    }
}

/// Matches of unique keys are tested and emitted as words. An integer that is the last key is stored only in the hash.
#[test]
fn joins_unique_composite_and_text_keys() {
    for_each_join_type(7100, |random, join_type, has_residual, seed| {
        for key_types in [&[DataType::Int32, DataType::Int64][..], &[DataType::Utf8View]] {
            let mut case = Case { has_residual, ..Case::draw(random, key_types, [5000, 2000], 2100) };
            for (row, index) in case.build.iter_mut().zip(0..) {
                row.splice(FIRST_KEY.., key_types.iter().map(|key_type| create_value(key_type, index)));
            }
            case.check(join_type, [Mode::LargePool, Mode::Revoked][random.random_range(0..2)], seed);
        }
    });
}

#[test]
fn joins_empty_inputs() {
    for_each_join_type(1000, |random, join_type, has_residual, seed| {
        for (row_counts, mode) in [[0, 50], [50, 0], [0, 0]]
            .into_iter()
            .flat_map(|counts| [(counts, Mode::LargePool), (counts, Mode::AllRefused)])
        {
            Case { has_residual, ..Case::draw(random, &[DataType::Int32], row_counts, 20) }
                .check(join_type, mode, seed);
        }
    });
}

#[test]
fn stripes_a_key_that_is_hot_on_both_sides() {
    for_each_join_type(2000, |random, join_type, has_residual, seed| {
        let mut case = Case { has_residual, ..Case::draw(random, &[DataType::Int64], [1500, 1500], 1000) };
        for (rows, hot_count) in
            [(&mut case.probe, 290 + 20 * usize::from(has_residual)), (&mut case.build, 300)]
        {
            rows[..hot_count].iter_mut().for_each(|row| row[FIRST_KEY] = Scalar::Integer(7));
            rows.shuffle(random);
        }
        assert!(case.check(join_type, Mode::AllRefused, seed).stripe_count > 1);
    });
}

#[test]
fn stripes_a_join_without_keys() {
    for_each_join_type(3000, |random, join_type, has_residual, seed| {
        let case = Case { has_residual, ..Case::draw(random, &[], [330, 300], 1) };
        assert_eq!(case.check(join_type, Mode::LargePool, seed).stripe_count, 0);
        assert!(case.check(join_type, Mode::AllRefused, seed).stripe_count > 1);
    });
}

/// Sorted values make rows match only in the first stripe, only in the last, or in none. The smaller side's 360
/// rows divide evenly into up to six stripes, and 359 and 361 do not.
#[test]
fn keeps_unmatched_rows_at_stripe_boundaries() {
    for (join_type, seed) in JOIN_TYPES.into_iter().zip(3500..) {
        for (row_count, direction) in [(359, 1), (360, 1), (360, -1), (361, -1)] {
            let random = &mut StdRng::seed_from_u64(seed);
            let mut case = Case { has_residual: true, ..Case::draw(random, &[], [400, row_count], 1) };
            for rows in [&mut case.probe, &mut case.build] {
                rows.iter_mut().zip(0..).for_each(|(row, index)| row[0] = Scalar::Integer(index * direction));
            }
            assert!(case.check(join_type, Mode::AllRefused, seed).stripe_count > 1);
        }
    }
}

#[test]
fn reverses_roles_when_the_build_side_is_hot() {
    for_each_join_type(4000, |random, join_type, has_residual, seed| {
        let case = Case { has_residual, ..Case::draw(random, &[DataType::Int64], [6, 20_000], 2) };
        let metrics = case.check(join_type, Mode::AllRefused, seed);
        assert!(metrics.role_reversal_count > 0);
        assert_eq!(metrics.stripe_count, 0);
    });
}

#[test]
fn does_not_enumerate_matches_unless_it_emits_pairs() {
    for (join_type, seed) in JOIN_TYPES.into_iter().filter(|join_type| !join_type.0).zip(5000..) {
        for key_type in [DataType::Int64, DataType::Utf8View] {
            let case = Case::draw(&mut StdRng::seed_from_u64(seed), &[key_type], [3000, 3000], 1);
            // There are about 7 million matching pairs.
            assert!(case.check(join_type, Mode::LargePool, seed).pair_count < 60_000);
        }
    }
}

#[test]
fn joins_rows_larger_than_a_batch() {
    for (mode, seed) in MODES.into_iter().zip(6000..) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut case = Case::draw(random, &[DataType::Int32], [200, 200], 150);
        case.types[1] = DataType::Utf8View;
        for (index, row) in case.probe.iter_mut().chain(&mut case.build).enumerate() {
            row[1] = Scalar::Text(index.to_string().repeat(if index % 50 == 1 { 700_000 } else { 9 }));
        }
        case.check(JOIN_TYPES[3], mode, seed);
    }
}

/// Pushes each batch as codes, among unselected copies of its rows.
struct Coder<'a>(&'a dyn Operator);

impl Operator for Coder<'_> {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        if batch.row_count == 0 {
            return Ok(());
        }
        let stride = [0, 1, 9][batch.row_count % 3];
        let count_copies = |row: usize| 1 + usize::from(stride > 0 && row.is_multiple_of(stride));
        let copies = (0..batch.row_count)
            .flat_map(|row| (0..count_copies(row)).map(move |copy| (row as u32, copy == 0)));
        let (rows, selection): (Vec<_>, Vec<_>) = copies.unzip();
        let columns = batch
            .columns
            .into_iter()
            .map(|array| CodedColumn::encode_array(array).look_up_rows(&rows.clone().into()));
        let batch =
            CodedBatch::new(columns.collect(), rows.len()).retain_rows(&BooleanBuffer::from(selection));
        let slices =
            Vec::from_iter(batch.split_rows(plimsoll_page::MAX_BATCH_BYTES / plimsoll_page::MAX_BATCH_ROWS));
        let mut slices = slices.into_iter().filter(|rows| rows.count_selected_rows() > 0);
        slices.try_for_each(|rows| self.0.push_coded(rows, output))
    }
}

/// Which join has met the probe rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ProbedJoin {
    Indexed,
    Hybrid,
    Both,
}

impl Case {
    fn check_indexed(&self, join_type: JoinType, harness: Harness, seed: u64) -> ProbedJoin {
        let (spec, random) = (self.build_spec(join_type), &mut StdRng::seed_from_u64(seed));
        let (mut batches, mut probed_join) = (Vec::new(), ProbedJoin::Hybrid);
        {
            let join = create_join(&harness, &spec, &self.types, &self.types);
            let indexed_join = IndexedJoin::new(&join);
            let mut probe_batches = Some(build_batches(random, &self.types, &self.probe));
            let build_batches = build_batches(random, &self.types, &self.build);
            // With few yields, the first revocation comes during the probe.
            let build_batches = if harness.mode == Mode::Revoked && seed % 4 < 3 {
                vec![Batch::concatenate(&build_batches).unwrap()]
            } else {
                build_batches
            };
            harness.push_batches(&Coder(&*indexed_join), &build_batches).unwrap();
            harness.drain_source(&*indexed_join).unwrap();
            if let Some(probe) = indexed_join.try_start_probe() {
                batches = harness.push_batches(&Coder(&*probe), &probe_batches.unwrap()).unwrap();
                batches.extend(harness.drain_source(&*probe).unwrap());
                probe_batches = probe.find_remaining_rows().map(|rows| harness.drain_source(&*rows).unwrap());
                probed_join = if probe_batches.is_some() { ProbedJoin::Both } else { ProbedJoin::Indexed };
            }
            if let Some(probe_batches) = probe_batches.filter(|_| !join.is_output_empty()) {
                let table_phase = TablePhase::new(join);
                harness.drain_source(&*table_phase).unwrap();
                batches.extend(harness.push_batches(&*table_phase.probe_phase, &probe_batches).unwrap());
                for source in list_final_sources(table_phase.probe_phase.clone()) {
                    batches.extend(harness.drain_source(&*source).unwrap());
                }
            }
        }
        let description = format!("seed {seed}, {:?}, {:?}, {spec:?}", harness.mode, self.types);
        assert_same_rows(&list_rows(&batches), &self.compute_reference(&spec), &description);
        harness.finish();
        probed_join
    }

    /// Draws build rows without NULL keys, of which at most `max_count` share a key.
    fn draw_for_index(random: &mut StdRng, key_types: &[DataType], max_count: usize) -> Self {
        let distinct_count = *[40, 1500].choose(random).unwrap();
        let mut case = Self::draw(random, key_types, [6000, 1500], distinct_count);
        let mut counts = HashMap::<Row, usize>::new();
        case.build.retain(|row| {
            let count = counts.entry(row[FIRST_KEY..].iter().map(normalize_value).collect()).or_default();
            *count += 1;
            *count <= max_count && !row[FIRST_KEY..].contains(&Scalar::Null)
        });
        if random.random() {
            case.probe.sort_by_cached_key(|row| format!("{:?}", &row[FIRST_KEY..]));
        }
        case
    }
}

#[test]
fn indexed_join_takes_every_type_and_key() {
    for_each_join_type(20_000, |random, join_type, has_residual, seed| {
        let key_types = TYPES.iter().map(|data_type| vec![data_type.clone()]);
        for key_types in key_types.chain([vec![DataType::Utf8View, DataType::Int32]]) {
            let max_count = *[1, 4].choose(random).unwrap();
            let mut case = Case { has_residual, ..Case::draw_for_index(random, &key_types, max_count) };
            case.nulls_match = random.random_bool(0.3);
            // The hybrid join stores the unmatched rows whose key matches nothing.
            if case.nulls_match || !matches!(join_type.2, RowOutput::Unmatched | RowOutput::Marked) {
                case.build.push([&case.build[0][..FIRST_KEY], &vec![Scalar::Null; key_types.len()]].concat());
            }
            let probed_join = case.check_indexed(join_type, Harness::new(Mode::LargePool, 0, seed), seed);
            assert_eq!(probed_join, ProbedJoin::Indexed, "{key_types:?}");
        }
    });
}

#[test]
fn indexed_join_leaves_frequent_keys_to_the_hybrid_join() {
    for_each_join_type(21_000, |random, join_type, has_residual, seed| {
        let mut case = Case { has_residual, ..Case::draw_for_index(random, &[DataType::Int64], 1) };
        case.build.extend(vec![case.build[0].clone(); 32]);
        let harness = Harness::new(Mode::LargePool, 0, seed).with_one_lane();
        assert_eq!(case.check_indexed(join_type, harness, seed), ProbedJoin::Hybrid);
    });
}

#[test]
fn indexed_join_moves_its_rows_and_matches_in_every_mode() {
    let probed_joins = parking_lot::Mutex::new(HashSet::new());
    for (mode, base_seed) in MODES.into_iter().zip((22_000..).step_by(100)) {
        for_each_join_type(base_seed, |random, join_type, has_residual, seed| {
            for key_type in [DataType::Int64, DataType::Utf8View] {
                let case = Case { has_residual, ..Case::draw_for_index(random, &[key_type], 3) };
                case.check_indexed(join_type, Harness::new(mode, 128 << 10, seed), seed);
                // One lane makes the moment of each revocation repeatable.
                let probed_join =
                    case.check_indexed(join_type, Harness::new(mode, 128 << 10, seed).with_one_lane(), seed);
                probed_joins.lock().insert((join_type.2 == RowOutput::Matched, probed_join));
            }
        });
    }
    assert_eq!(probed_joins.lock().len(), 6, "{:?}", probed_joins.lock());
}

//! Decides which states a list of calls needs, and how each call and each measure is read from them.
//!
//! Invariant: no two states are equal, and no two measures have the same state.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use firstlight_model::Failure;

use super::encoding::{Encoding, plain};
use super::evaluation::{Evaluation, Finalizer, Moment};
use super::moments::MomentLayout;
use super::percentile::Percentile;
use super::state::{Addend, ComparedArgument, Selection, State, Sum};
use super::{Argument, Call, Formula, Function, Measure, Paired};
use crate::error::Result;

#[derive(Debug, Default)]
pub(super) struct Layout {
    pub states: Vec<State>,
    /// How each call's value is computed.
    pub evaluations: Vec<Evaluation>,
    /// Each call's formula in terms of measures, if it can be estimated.
    pub formulas: Vec<Option<Formula>>,
    /// Each call's function.
    pub functions: Vec<Function>,
    pub measures: Vec<Measure>,
    /// The state behind each measure.
    measured: Vec<usize>,
    pub moments: MomentLayout,
    /// The type of each argument that a batch must have, outside any dictionary.
    pub argument_types: Vec<DataType>,
    /// How many filters a batch must have.
    pub filters: usize,
}

impl Layout {
    pub fn new(calls: &[Call]) -> Result<Layout> {
        let mut layout = Layout::default();
        for call in calls {
            let finalizer = layout.finalizer(call)?;
            let formula = layout.formula(&finalizer);
            layout.formulas.push(formula);
            layout.functions.push(call.function);
            layout.evaluations.push(Evaluation { finalizer, output: call.output.clone() });
            for Argument { index, data_type } in &call.arguments {
                layout.argument_types.resize(layout.argument_types.len().max(index + 1), DataType::Null);
                layout.argument_types[*index] = plain(data_type).clone();
            }
            layout.filters = layout.filters.max(call.filter.map_or(0, |filter| filter + 1));
        }
        layout.plan_moments(&[Vec::from_iter(0..calls.len())]);
        Ok(layout)
    }

    /// Chooses the moments that give the variance of each call, and of any expression over one of the `joint` sets.
    pub fn plan_moments(&mut self, joint: &[Vec<usize>]) {
        let measures_of = |&call: &usize| match self.formulas[call] {
            Some(Formula::Count { count }) => vec![count],
            Some(Formula::Sum { count, sum } | Formula::Mean { count, sum }) => vec![count, sum],
            Some(Formula::Variance { count, sum, squares, .. }) => vec![count, sum, squares],
            Some(Formula::Paired(it)) => {
                [it.count, it.products].into_iter().chain(it.sums).chain(it.squares.into_iter().flatten()).collect()
            }
            None => Vec::new(),
        };
        let alone = (0..self.formulas.len()).map(|call| measures_of(&call));
        let sets = alone.chain(joint.iter().map(|calls| calls.iter().flat_map(measures_of).collect()));
        self.moments = MomentLayout::new(&self.measured_states(), &Vec::from_iter(sets));
    }

    /// The state behind each measure.
    pub fn measured_states(&self) -> Vec<&State> {
        self.measured.iter().map(|&state| &self.states[state]).collect()
    }

    /// The measure that has this `state` behind it.
    pub fn measure_of(&self, state: usize) -> Option<usize> {
        self.measured.iter().position(|&known| known == state)
    }

    /// Every measure of every row, given a page's states.
    pub fn totals(&self, columns: &[ArrayRef]) -> Vec<Vec<f64>> {
        self.measured_columns(columns).map(|(state, column)| state.totals(column)).collect()
    }

    /// The state behind each measure, with its column among a page's states.
    pub fn measured_columns<'a>(&'a self, columns: &'a [ArrayRef]) -> impl Iterator<Item = (&'a State, &'a ArrayRef)> {
        self.measured.iter().map(|&state| (&self.states[state], &columns[state]))
    }

    /// Gives a distinct count a measure, and so a formula, and a list of its retired keys.
    pub fn measure_distinct(&mut self, call: usize) {
        if let Finalizer::CountDistinct(state) = self.evaluations[call].finalizer
            && let State::Values { input, .. } = &self.states[state]
        {
            self.state(State::RetiredKeys { all: state, encoding: input.encoding.clone() });
            self.formulas[call] = Some(Formula::Count { count: self.measure(state, Measure::Keys) });
            self.plan_moments(&[Vec::from_iter(0..self.formulas.len())]);
        }
    }

    /// Adds the states that a call needs, and returns how its value follows from them.
    fn finalizer(&mut self, call: &Call) -> Result<Finalizer> {
        let arguments = call.arguments.iter().map(|argument| argument.index).collect();
        let selection = &Selection { filter: call.filter, arguments };
        let input = |argument: &Argument| -> Result<ComparedArgument> {
            let encoding = Encoding::of(&argument.data_type)?;
            Ok(ComparedArgument { argument: argument.index, encoding, selection: selection.clone() })
        };
        let addend = |argument: &Argument| {
            let is_exact = |addend: &Addend| *addend != Addend::Float;
            let addend = Addend::of(&argument.data_type);
            addend.filter(|addend| is_exact(addend) || call.output.is_floating()).ok_or_else(|| unsupported(call))
        };
        Ok(match (call.function, &call.arguments[..]) {
            (Function::Count, _) => Finalizer::Count(self.state(State::Count(selection.clone()))),
            (Function::Sum | Function::Mean, [x]) => Finalizer::Sum {
                count: self.state(State::Count(selection.clone())),
                sum: self.sum(x, addend(x)?, selection),
                addend: addend(x)?,
                mean: call.function == Function::Mean,
            },
            (Function::Min | Function::Max, [x]) => Finalizer::Extreme {
                state: self.state(State::Extreme { input: input(x)?, greatest: call.function == Function::Max }),
                encoding: input(x)?.encoding,
            },
            (Function::Variance { sample, sqrt }, [x]) => {
                Finalizer::Covariance { moment: self.moment(x, x, selection), sample, sqrt }
            }
            (Function::Covariance { sample }, [x, y]) => {
                Finalizer::Covariance { moment: self.moment(x, y, selection), sample, sqrt: false }
            }
            (Function::Correlation, [x, y]) => {
                Finalizer::Correlation([(x, y), (x, x), (y, y)].map(|(a, b)| self.moment(a, b, selection)))
            }
            (Function::CountDistinct, [x]) => {
                Finalizer::CountDistinct(self.state(State::Values { input: input(x)?, counted: false }))
            }
            (Function::SumDistinct | Function::MeanDistinct, [x]) => Finalizer::SumDistinct {
                state: self.state(State::Values { input: input(x)?, counted: false }),
                encoding: input(x)?.encoding,
                addend: addend(x)?,
                mean: call.function == Function::MeanDistinct,
            },
            (Function::ApproxDistinct, [x]) => Finalizer::ApproxDistinct(self.state(State::Sketch(input(x)?))),
            (Function::Mode, [x]) => Finalizer::Mode {
                state: self.state(State::Values { input: input(x)?, counted: true }),
                encoding: input(x)?.encoding,
            },
            (Function::List { distinct }, [x]) => Finalizer::List {
                state: self.state(State::Values { input: input(x)?, counted: !distinct }),
                encoding: input(x)?.encoding,
            },
            (Function::Percentile { fraction, interpolate, descending }, [x]) => {
                let state = self.state(State::Values { input: input(x)?, counted: true });
                let count = self.state(State::Count(selection.clone()));
                Finalizer::Percentile {
                    state,
                    sampled: self.state(State::SampledValues { all: state, encoding: input(x)?.encoding }),
                    count: self.measure(count, Measure::Count),
                    encoding: input(x)?.encoding,
                    percentile: Percentile::new(fraction, interpolate, descending)?,
                }
            }
            _ => return Err(unsupported(call)),
        })
    }

    fn formula(&mut self, finalizer: &Finalizer) -> Option<Formula> {
        Some(match *finalizer {
            Finalizer::Count(count) => Formula::Count { count: self.measure(count, Measure::Count) },
            Finalizer::Sum { count, sum, mean, .. } => {
                let (count, sum) = (self.measure(count, Measure::Count), self.measure(sum, Measure::Sum));
                if mean { Formula::Mean { count, sum } } else { Formula::Sum { count, sum } }
            }
            Finalizer::Covariance { moment, sample, sqrt } if moment.x == moment.y => Formula::Variance {
                count: self.measure(moment.count, Measure::Count),
                sum: self.measure(moment.x, Measure::Sum),
                squares: self.measure(moment.xy, Measure::SumOfSquares),
                sample,
                sqrt,
            },
            Finalizer::Covariance { moment, sample, .. } => Formula::Paired(Paired { sample, ..self.paired(moment) }),
            Finalizer::Correlation([both, x, y]) => {
                let paired = self.paired(both);
                let squares = Some([x, y].map(|own| self.measure(own.xy, Measure::SumOfSquares)));
                Formula::Paired(Paired { squares, ..paired })
            }
            _ => return None,
        })
    }

    fn paired(&mut self, moment: Moment) -> Paired {
        Paired {
            count: self.measure(moment.count, Measure::Count),
            sums: [moment.x, moment.y].map(|sum| self.measure(sum, Measure::Sum)),
            products: self.measure(moment.xy, Measure::SumOfProducts),
            squares: None,
            sample: false,
        }
    }

    fn moment(&mut self, x: &Argument, y: &Argument, selection: &Selection) -> Moment {
        Moment {
            count: self.state(State::Count(selection.clone())),
            x: self.sum(x, Addend::Float, selection),
            y: self.sum(y, Addend::Float, selection),
            xy: self.sum(x, Addend::Product(y.index), selection),
        }
    }

    fn sum(&mut self, argument: &Argument, addend: Addend, selection: &Selection) -> usize {
        self.state(State::Sum(Sum { argument: argument.index, addend, selection: selection.clone() }))
    }

    /// The position of a state, which is added unless an equal one exists.
    fn state(&mut self, state: State) -> usize {
        self.states.iter().position(|known| *known == state).unwrap_or_else(|| {
            self.states.push(state);
            self.states.len() - 1
        })
    }

    fn measure(&mut self, state: usize, measure: Measure) -> usize {
        // The estimator relies on measure 0 being the group's row count.
        if self.measures.is_empty() {
            let rows = self.state(State::Count(Selection::default()));
            self.measured.push(rows);
            self.measures.push(Measure::Rows);
        }
        self.measure_of(state).unwrap_or_else(|| {
            self.measured.push(state);
            self.measures.push(measure);
            self.measures.len() - 1
        })
    }
}

fn unsupported(call: &Call) -> Failure {
    let types: Vec<String> = call.arguments.iter().map(|argument| argument.data_type.to_string()).collect();
    Failure::Permanent(format!(
        "the aggregate {:?} cannot take ({}) and give {}; cast its arguments to other types",
        call.function,
        types.join(", "),
        call.output
    ))
}

//! Seeded tables, and the many ways to bring one to a single page.

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use arrow::ipc::writer::StreamWriter;
use rand::prelude::*;

use super::array;
use crate::aggregate::Aggregation;
use crate::page::{HashRange, Page};

/// Columns of equal length, of which the first `keys` are keys and the rest arguments, and one filter.
pub struct RandomTable {
    pub columns: Vec<ArrayRef>,
    pub keys: usize,
    pub filter: BooleanArray,
}

impl RandomTable {
    /// Shuffles the rows, splits them into chunks and batches, and merges the pages in a random tree.
    pub fn aggregate(&self, aggregation: &Aggregation, random: &mut StdRng) -> Page {
        let mut rows: Vec<u32> = (0..self.filter.len() as u32).collect();
        rows.shuffle(random);
        let chunks = rows.chunks(random.random_range(rows.len() / 20 + 1..=rows.len()));
        let pages = chunks.map(|rows| self.chunk(aggregation, rows, None, random)).collect();
        merge_somehow(aggregation, pages, random)
    }

    pub fn chunk(&self, aggregation: &Aggregation, rows: &[u32], observe: Option<u32>, random: &mut StdRng) -> Page {
        let mut grouper = aggregation.grouper();
        for batch in rows.chunks(random.random_range(rows.len() / 4 + 1..=rows.len())) {
            let batch = UInt32Array::from(batch.to_vec());
            let pick = |column: &dyn Array| take(column, &batch, None).unwrap();
            let columns: Vec<_> = self.columns.iter().map(|column| reencode(pick(column), random)).collect();
            let (keys, arguments) = columns.split_at(self.keys);
            grouper.update(batch.len(), keys, arguments, &[pick(&self.filter).as_boolean().clone()]).unwrap();
        }
        grouper.finish(observe).unwrap()
    }
}

/// Merges a few pages at a time, sometimes as two slices each.
pub fn merge_somehow(aggregation: &Aggregation, mut pages: Vec<Page>, random: &mut StdRng) -> Page {
    while pages.len() > 1 {
        pages.shuffle(random);
        let mut some = pages.split_off(pages.len().saturating_sub(random.random_range(2..7)));
        if random.random() {
            let middle = random.random_range(0..1 << 32);
            let halves = [HashRange { start: 0, end: middle }, HashRange { start: middle, end: 1 << 32 }];
            let merge = |half| aggregation.combine(&some.iter().map(|page| page.within(half)).collect::<Vec<_>>());
            some = halves.map(|half| merge(half).unwrap()).to_vec();
        }
        pages.push(aggregation.combine(&some).unwrap());
    }
    pages.remove(0)
}

/// Unlike `==` on pages, this sees what lies under NULLs.
pub fn bytes(page: &Page) -> Vec<u8> {
    let mut writer = StreamWriter::try_new(Vec::new(), &page.batch().schema()).unwrap();
    writer.write(page.batch()).unwrap();
    writer.into_inner().unwrap()
}

/// The same values, perhaps encoded otherwise.
fn reencode(column: ArrayRef, random: &mut StdRng) -> ArrayRef {
    let dictionary = DataType::Dictionary(Box::new(DataType::Int32), Box::new(column.data_type().clone()));
    match (column.data_type(), random.random_range(0..3)) {
        (DataType::Utf8 | DataType::Int64, 0) => cast(&column, &dictionary).unwrap(),
        (DataType::Utf8, 1) => cast(&column, &DataType::Utf8View).unwrap(),
        _ => column,
    }
}

/// No NULLs, few, or mostly NULLs. The columns below leave their values lying under them.
fn nulls(rows: usize, random: &mut StdRng) -> Option<NullBuffer> {
    let share = *[0.0, 0.05, 0.8].choose(random).unwrap();
    Some((0..rows).map(|_| !random.random_bool(share)).collect())
}

fn draw<T: Clone>(rows: usize, random: &mut StdRng, mut value: impl FnMut(&mut StdRng) -> T) -> Vec<T> {
    let distinct = *[1, 3, 40, 3000].choose(random).unwrap();
    let pool: Vec<T> = (0..distinct).map(|_| value(random)).collect();
    (0..rows).map(|_| pool.choose(random).unwrap().clone()).collect()
}

pub fn integers(rows: usize, random: &mut StdRng) -> ArrayRef {
    let shift = *[0, 30, 58].choose(random).unwrap();
    let values = draw(rows, random, |random| match random.random_range(0..8) {
        0 => i64::MIN >> shift,
        1 => i64::MAX >> shift,
        _ => random.random::<i64>() >> shift,
    });
    array(Int64Array::new(values.into(), nulls(rows, random)))
}

pub fn small_integers(rows: usize, random: &mut StdRng) -> ArrayRef {
    let values = draw(rows, random, |random| random.random_range(-2000..2000));
    array(Int32Array::new(values.into(), nulls(rows, random)))
}

pub fn floats(rows: usize, random: &mut StdRng) -> ArrayRef {
    let wild = random.random();
    let odd = [0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, f64::MAX, f64::MIN, 5e-324];
    let values = draw(rows, random, |random| match random.random_range(0..100) {
        0 if wild => *odd.choose(random).unwrap(),
        1..10 => *odd[..2].choose(random).unwrap(),
        _ if wild => f64::from_bits(random.random()),
        _ => random.random_range(-1e3..1e3),
    });
    array(Float64Array::new(values.into(), nulls(rows, random)))
}

pub fn decimals(rows: usize, digits: u8, random: &mut StdRng) -> ArrayRef {
    let limit = 10i128.pow(digits.into());
    let values = draw(rows, random, |random| random.random_range(1 - limit..limit));
    array(Decimal128Array::new(values.into(), nulls(rows, random)).with_precision_and_scale(digits, 2).unwrap())
}

pub fn strings(rows: usize, random: &mut StdRng) -> ArrayRef {
    let values = draw(rows, random, |random| -> String {
        (0..random.random_range(0..20)).map(|_| *['a', 'b', 'é', '\0'].choose(random).unwrap()).collect()
    });
    let (offsets, bytes, _) = StringArray::from(values).into_parts();
    array(StringArray::new(offsets, bytes, nulls(rows, random)))
}

pub fn booleans(rows: usize, random: &mut StdRng) -> BooleanArray {
    BooleanArray::new(draw(rows, random, |random| random.random::<bool>()).into(), nulls(rows, random))
}

//! Combines columns of different mappings.

use arrow::array::{ArrayRef, NullBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::concat;

use super::kernels::blend_codes;
use super::{CodedColumn, Codes, Mapping, gather_codes};
use crate::{Strings, vectorize};

fn compute_gcd(left: u64, right: u64) -> u64 {
    if right == 0 { left } else { compute_gcd(right, left % right) }
}

fn concatenate_arrays(arrays: &[ArrayRef]) -> ArrayRef {
    concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref))).expect("the arrays have one type")
}

impl CodedColumn {
    /// Concatenates one or more columns of one type. The result has codes if one narrow mapping covers them all.
    pub fn concatenate(columns: &[&Self]) -> Self {
        if let Some(parts) = columns.iter().map(|column| column.as_codes()).collect::<Option<Vec<_>>>()
            && let Some(mut codes) = concatenate_linear(&parts).or_else(|| concatenate_dictionaries(&parts))
        {
            let mut nulls = NullBufferBuilder::new(codes.codes.len());
            for part in parts {
                match &part.nulls {
                    Some(part_nulls) => nulls.append_buffer(part_nulls),
                    None => nulls.append_n_non_nulls(part.codes.len()),
                }
            }
            codes.nulls = nulls.finish();
            return Self::Codes(codes);
        }
        let array = concatenate_arrays(&Vec::from_iter(columns.iter().map(|column| column.to_array())));
        Self::encode_array(array)
    }

    /// Whether [`Self::concatenate`] only copies codes, and materializes no value.
    pub fn have_common_line(columns: &[&Self]) -> bool {
        let parts = columns.iter().map(|column| column.as_codes()).collect::<Option<Vec<_>>>();
        parts.is_some_and(|parts| find_common_line(&parts).is_some())
    }

    /// Takes the set bits of `mask` from `if_set` and the other rows from `if_unset`, if one narrow mapping covers both.
    pub fn try_merge(mask: &BooleanBuffer, if_set: &Self, if_unset: &Self) -> Option<Self> {
        let parts = [if_set.as_codes()?, if_unset.as_codes()?];
        let both = concatenate_linear(&parts)?;
        let [set_validity, unset_validity] = [(parts[0], mask.clone()), (parts[1], !mask)]
            .map(|(part, rows)| part.nulls.as_ref().map_or(rows.clone(), |nulls| &rows & nulls.inner()));
        let codes = blend_codes(mask, &both.codes[..mask.len()], &both.codes[mask.len()..]);
        Some(Self::Codes(both.replace_codes(codes, Some(NullBuffer::new(&set_validity | &unset_validity)))))
    }
}

fn allocate_codes(parts: &[&Codes]) -> Vec<u32> {
    Vec::with_capacity(parts.iter().map(|part| part.codes.len()).sum())
}

/// Returns the base and the step of a linear mapping. The step of a constant is 0, since it constrains nothing.
fn get_line(part: &Codes) -> Option<(i64, u64)> {
    let Mapping::Linear { base, step, .. } = part.mapping else { return None };
    Some((base, if part.max_code == 0 { 0 } else { step }))
}

/// Returns the base, the step and the greatest code of a linear mapping that covers `parts` in 32 bits.
fn find_common_line(parts: &[&Codes]) -> Option<(i64, u64, u32)> {
    let lines = parts.iter().map(|part| get_line(part)).collect::<Option<Vec<_>>>()?;
    let base = lines.iter().map(|line| line.0).min()?;
    let step =
        lines.iter().fold(0, |gcd, line| compute_gcd(compute_gcd(gcd, line.1), line.0.abs_diff(base))).max(1);
    let max = parts.iter().filter_map(|part| part.get_range()).map(|range| range.max).max()?;
    Some((base, step, u32::try_from((max as i64).abs_diff(base) / step).ok()?))
}

/// Returns the rows of `parts` without their NULLs, if they have a common linear mapping.
fn concatenate_linear(parts: &[&Codes]) -> Option<Codes> {
    let ((base, step, max_code), mut codes) = (find_common_line(parts)?, allocate_codes(parts));
    for part in parts {
        let (part_base, part_step) = get_line(part)?;
        let (addend, factor) = ((part_base.abs_diff(base) / step) as u32, (part_step / step) as u32);
        vectorize!(
            codes.extend(part.codes.iter().map(move |&code| code.wrapping_mul(factor).wrapping_add(addend)))
        );
    }
    let Mapping::Linear { data_type, .. } = parts[0].mapping.clone() else { return None };
    Some(Codes {
        codes: codes.into(),
        max_code,
        nulls: None,
        mapping: Mapping::Linear { base, step, data_type },
    })
}

/// Like [`concatenate_linear`], for dictionaries of strings that together have few distinct entries.
fn concatenate_dictionaries(parts: &[&Codes]) -> Option<Codes> {
    let get_entries = |part: &&Codes| match &part.mapping {
        Mapping::Dictionary(entries) if Strings::is_string_type(entries.data_type()) => {
            (entries.len() <= part.codes.len()).then(|| entries.clone())
        }
        _ => None,
    };
    let entries = concatenate_arrays(&parts.iter().map(get_entries).collect::<Option<Vec<_>>>()?);
    let CodedColumn::Codes(entries) = CodedColumn::encode_array(entries) else { return None };
    let (mut codes, mut entry_codes) = (allocate_codes(parts), &entries.codes[..]);
    for part in parts {
        codes.extend(gather_codes(entry_codes.split_off(..=part.max_code as usize)?, &part.codes));
    }
    Some(entries.replace_codes(codes, None))
}

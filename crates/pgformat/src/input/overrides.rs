//! The characters that PostgreSQL 15 decodes otherwise than `encoding_rs`, which follows the web's standard.
//!
//! Seven codes of Big5 that PostgreSQL replaces by U+FFFD keep their characters.

use std::ops::RangeInclusive;

use encoding_rs::Encoding;

/// The bytes of consecutive codes as big-endian integers, and their code points. Those after the last listed one ascend by 1.
type Run = (RangeInclusive<u32>, &'static [u16]);

const BIG5_RUNS: &[Run] = &[
    (0xa145..=0xa145, &[0x2022]),
    (0xa14e..=0xa14e, &[0xff64]),
    (0xa1c2..=0xa1c2, &[0x203e]),
    (0xa1e3..=0xa1e3, &[0x223c]),
    (0xa1f2..=0xa1f3, &[0x2641, 0x2609]),
    (0xa241..=0xa242, &[0xff0f, 0xff3c]),
    (0xa244..=0xa244, &[0x00a5]),
    (0xa246..=0xa247, &[0x00a2]),
    (0xc6a1..=0xc6f7, &[0x30fe, 0x309d, 0x309e, 0x3005, 0x3041]),
    (0xc6f8..=0xc6fe, &[0x30a1]),
    (0xc740..=0xc77e, &[0x30a8]),
    (0xc7a1..=0xc7b0, &[0x30e7]),
    (0xc7b1..=0xc7ba, &[0x0414, 0x0415, 0x0401, 0x0416]),
    (0xc7bb..=0xc7cd, &[0x0423]),
    (0xc7ce..=0xc7e8, &[0x0451, 0x0436]),
    (0xc7e9..=0xc7f2, &[0x2460]),
    (0xc7f3..=0xc7fc, &[0x2474]),
];

const GB18030_RUNS: &[Run] = &[
    (0xa3a0..=0xa3a0, &[0xe5e5]),
    (0xa6d9..=0xa6df, &[0xe78d]),
    (0xa6ec..=0xa6ed, &[0xe794]),
    (0xa6f3..=0xa6f3, &[0xe796]),
    (0xa8bc..=0xa8bc, &[0xe7c7]),
    (0xfe59..=0xfe59, &[0xe81e]),
    (0xfe61..=0xfe61, &[0xe826]),
    (0xfe66..=0xfe67, &[0xe82b]),
    (0xfe6d..=0xfe6d, &[0xe832]),
    (0xfe7e..=0xfe7e, &[0xe843]),
    (0xfe90..=0xfe90, &[0xe854]),
    (0xfea0..=0xfea0, &[0xe864]),
    (0x8135_f437..=0x8135_f437, &[0x1e3f]),
];

const EUC_JP_RUNS: &[Run] = &[
    (0x8fa2c3..=0x8fa2c3, &[0xffe4]),
    (0x8ff3f3..=0x8ff3fc, &[0x2170]),
    (0x8ff3fd..=0x8ff3fe, &[0x2160]),
    (0x8ff4a1..=0x8ff4a8, &[0x2162]),
    (0x8ff4a9..=0x8ff4ad, &[0xff07, 0xff02, 0x3231, 0x2116, 0x2121]),
    (
        0x8ff4ae..=0x8ff4fe,
        &[
            0x70bb, 0x4efc, 0x50f4, 0x51ec, 0x5307, 0x5324, 0xfa0e, 0x548a, 0x5759, 0xfa0f, 0xfa10, 0x589e,
            0x5bec, 0x5cf5, 0x5d53, 0xfa11, 0x5fb7, 0x6085, 0x6120, 0x654e, 0x663b, 0x6665, 0xfa12, 0xf929,
            0x6801, 0xfa13, 0xfa14, 0x6a6b, 0x6ae2, 0x6df8, 0x6df2, 0x7028, 0xfa15, 0xfa16, 0x7501, 0x7682,
            0x769e, 0xfa17, 0x7930, 0xfa18, 0xfa19, 0xfa1a, 0xfa1b, 0x7ae7, 0xfa1c, 0xfa1d, 0x7da0, 0x7dd6,
            0xfa1e, 0x8362, 0xfa1f, 0x85b0, 0xfa20, 0xfa21, 0x8807, 0xfa22, 0x8b7f, 0x8cf4, 0x8d76, 0xfa23,
            0xfa24, 0xfa25, 0x90de, 0xfa26, 0x9115, 0xfa27, 0xfa28, 0x9592, 0xf9dc, 0xfa29, 0x973b, 0x974d,
            0x9751, 0xfa2a, 0xfa2b, 0xfa2c, 0x999e, 0x9ad9, 0x9b72, 0xfa2d, 0x9ed1,
        ],
    ),
];

const EUC_KR_RUNS: &[Run] =
    &[(0xa2e8..=0xa2e8, &[0x327e]), (0xc9a1..=0xc9fe, &[0xe000]), (0xfea1..=0xfefe, &[0xe05e])];

pub(super) struct Overrides {
    /// In ascending order.
    runs: &'static [Run],
    /// Returns the length of a code from its first byte, which is not ASCII, and its second.
    get_code_length: fn(u8, u8) -> usize,
}

impl Overrides {
    pub fn from_encoding(encoding: &'static Encoding) -> Option<Self> {
        Some(match encoding.name() {
            "Big5" => Self { runs: BIG5_RUNS, get_code_length: |_, _| 2 },
            "EUC-KR" => Self { runs: EUC_KR_RUNS, get_code_length: |_, _| 2 },
            "EUC-JP" => {
                Self { runs: EUC_JP_RUNS, get_code_length: |first, _| if first == 0x8f { 3 } else { 2 } }
            }
            "gb18030" => Self {
                runs: GB18030_RUNS,
                get_code_length: |first, second| match (first, second) {
                    (0x80, _) => 1,
                    (_, b'0'..=b'9') => 4,
                    _ => 2,
                },
            },
            _ => return None,
        })
    }

    /// Returns the length of the code at the start of `bytes`, and its override. Returns `None` if it may be incomplete.
    pub fn read_code(&self, bytes: &[u8]) -> Option<(usize, Option<char>)> {
        if bytes.first()?.is_ascii() {
            return Some((1, None));
        }
        let length = (self.get_code_length)(bytes[0], *bytes.get(1)?);
        let code = bytes.get(..length)?.iter().fold(0, |code, &byte| code << 8 | u32::from(byte));
        let run = self.runs.get(self.runs.partition_point(|(codes, _)| *codes.end() < code));
        let character = run.filter(|(codes, _)| codes.contains(&code)).and_then(|(codes, code_points)| {
            let offset = code - codes.start();
            let index = offset.min(code_points.len() as u32 - 1);
            char::from_u32(u32::from(code_points[index as usize]) + offset - index)
        });
        Some((length, character))
    }
}

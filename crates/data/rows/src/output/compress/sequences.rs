//! Makes zstd frames without zstd's search for matches, which is most of its time.
//!
//! A zstd block is some literal bytes, and *sequences* that say where earlier bytes are copied in among
//! them. The modules beside this one each find those for one kind of page, and leave
//! their entropy coding to the library.

use std::ffi::c_void;
use std::ptr::NonNull;

use zstd::zstd_safe::compress_bound;
use zstd::zstd_safe::zstd_sys::{self, ZSTD_CCtx, ZSTD_ResetDirective, ZSTD_cParameter};

/// Just under the format's limit, so that there is room for a block's headers if it does not shrink.
pub const BLOCK_BYTES_MAX: usize = 120 << 10;
/// No match may reach further back.
pub const WINDOW_BYTES: usize = 4 << 20;
pub const MATCH_BYTES_MIN: usize = 4;
/// The library reads a little beyond the literals.
pub const PADDING_BYTES: usize = 16;

/// `ZSTD_Sequence`. One with no match ends its block.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Sequence {
    pub offset: u32,
    pub literal_bytes: u32,
    pub match_bytes: u32,
    pub unused: u32,
}

// The bindings have this only under a feature that changes how all of zstd is built.
unsafe extern "C" {
    fn ZSTD_compressSequencesAndLiterals(
        context: *mut ZSTD_CCtx,
        frame: *mut c_void,
        frame_capacity: usize,
        sequences: *const Sequence,
        sequence_count: usize,
        literals: *const c_void,
        literal_bytes: usize,
        literal_capacity: usize,
        page_bytes: usize,
    ) -> usize;
}

/// The blocks of one page.
#[derive(Default)]
pub struct Sequences {
    pub sequences: Vec<Sequence>,
    pub literals: Vec<u8>,
    /// Whether it is worth the library's time to give short codes to offsets that come again.
    pub offsets_repeat: bool,
}

impl Sequences {
    /// Adds blocks that have no matches.
    pub fn push_literals(&mut self, bytes: &[u8]) {
        self.literals.extend_from_slice(bytes);
        bytes.chunks(BLOCK_BYTES_MAX).for_each(|block| self.end_block(block.len() as u32));
    }

    /// `literal_bytes` are those after the block's last match.
    pub fn end_block(&mut self, literal_bytes: u32) {
        self.sequences.push(Sequence { literal_bytes, ..Sequence::default() });
    }
}

/// A zstd context that is only given sequences.
pub struct EntropyCoder(NonNull<ZSTD_CCtx>);

// SAFETY: a context belongs to no thread, and every use needs `&mut`.
unsafe impl Send for EntropyCoder {}

impl EntropyCoder {
    pub fn new() -> EntropyCoder {
        use ZSTD_cParameter::{
            ZSTD_c_compressionLevel, ZSTD_c_experimentalParam9 as ZSTD_c_stableInBuffer,
            ZSTD_c_experimentalParam10 as ZSTD_c_stableOutBuffer,
            ZSTD_c_experimentalParam11 as ZSTD_c_blockDelimiters, ZSTD_c_hashLog, ZSTD_c_minMatch,
            ZSTD_c_windowLog,
        };
        // SAFETY: the call has no preconditions.
        let context =
            NonNull::new(unsafe { zstd_sys::ZSTD_createCCtx() }).expect("there is memory");
        let mut coder = EntropyCoder(context);
        coder.set(ZSTD_c_compressionLevel, 1);
        coder.set(ZSTD_c_blockDelimiters, 1);
        coder.set(ZSTD_c_windowLog, WINDOW_BYTES.ilog2() as i32);
        coder.set(ZSTD_c_minMatch, MATCH_BYTES_MIN as i32);
        // The smallest table, since nothing is looked up in it, and no buffers for a stream.
        coder.set(ZSTD_c_hashLog, 6);
        coder.set(ZSTD_c_stableInBuffer, 1);
        coder.set(ZSTD_c_stableOutBuffer, 1);
        coder
    }

    fn set(&mut self, parameter: ZSTD_cParameter, value: i32) {
        // SAFETY: the context is live, and the library checks the rest.
        let is_error = unsafe {
            zstd_sys::ZSTD_isError(zstd_sys::ZSTD_CCtx_setParameter(
                self.0.as_ptr(),
                parameter,
                value,
            ))
        };
        assert_eq!(is_error, 0, "{parameter:?} is valid");
    }

    /// Returns `None` for a page that would grow, which this part of the library cannot store.
    pub fn frame(&mut self, page: Sequences, page_bytes: usize) -> Option<Vec<u8>> {
        use ZSTD_cParameter::ZSTD_c_experimentalParam19 as ZSTD_c_repcodeResolution;
        let Sequences { sequences, mut literals, offsets_repeat } = page;
        let (enable, disable) = (1, 2);
        self.set(ZSTD_c_repcodeResolution, if offsets_repeat { enable } else { disable });
        let mut frame = Vec::<u8>::with_capacity(compress_bound(page_bytes));
        literals.extend([0; PADDING_BYTES]);
        // SAFETY: the context is live, each buffer is as long as is said, and the library reports how
        // much of `frame` it has written. It checks the sequences against those lengths, and follows no offset.
        unsafe {
            let written = ZSTD_compressSequencesAndLiterals(
                self.0.as_ptr(),
                frame.as_mut_ptr().cast(),
                frame.capacity(),
                sequences.as_ptr(),
                sequences.len(),
                literals.as_ptr().cast(),
                literals.len() - PADDING_BYTES,
                literals.len(),
                page_bytes,
            );
            zstd_sys::ZSTD_CCtx_reset(
                self.0.as_ptr(),
                ZSTD_ResetDirective::ZSTD_reset_session_only,
            );
            (zstd_sys::ZSTD_isError(written) == 0).then(|| frame.set_len(written))?;
        }
        (frame.len() < page_bytes).then_some(frame)
    }
}

impl Drop for EntropyCoder {
    fn drop(&mut self) {
        // SAFETY: the context is live, and is not used again.
        unsafe { zstd_sys::ZSTD_freeCCtx(self.0.as_ptr()) };
    }
}

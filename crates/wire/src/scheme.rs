//! Which transport carries data between workers, for comparing them.

use std::str::FromStr;

/// Written `pairs`, `pool` or `quic`, then any settings, as in `pool,idle=32,resume=1`.
#[derive(Clone, Copy, Debug)]
pub struct Scheme {
    pub is_quic: bool,
    pub idle_connections_max: usize,
    pub resumes: bool,
    /// quinn offloads ten packets at once, so with that they can have no more than 6,550 bytes.
    pub packet_bytes: u16,
    pub offloads: bool,
    pub first_window_packets: u64,
    pub first_round_trip_millis: u64,
    /// After so many failures in a row, a QUIC connection is made again.
    pub strikes_max: u32,
    /// Zero leaves the system's default.
    pub send_buffer_bytes: usize,
}

impl Default for Scheme {
    fn default() -> Self {
        Scheme {
            is_quic: false,
            idle_connections_max: 1100,
            resumes: false,
            packet_bytes: 1472,
            offloads: true,
            first_window_packets: 10,
            first_round_trip_millis: 333,
            strikes_max: 2,
            send_buffer_bytes: 0,
        }
    }
}

impl FromStr for Scheme {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut scheme = Scheme::default();
        for part in text.split(',') {
            let (name, value) = part.split_once('=').unwrap_or((part, "0"));
            let value: usize = value.parse().map_err(|_| format!("`{value}` is not a number"))?;
            match name {
                "pairs" => {}
                "pool" => scheme.idle_connections_max = 16,
                "quic" => scheme.is_quic = true,
                "idle" => scheme.idle_connections_max = value.max(1),
                "resume" => scheme.resumes = value > 0,
                "packet" => scheme.packet_bytes = value.clamp(1200, 65_000) as u16,
                "offload" => scheme.offloads = value > 0,
                "window" => scheme.first_window_packets = value.max(2) as u64,
                "rtt" => scheme.first_round_trip_millis = value as u64,
                "strikes" => scheme.strikes_max = value as u32,
                "buffer" => scheme.send_buffer_bytes = value,
                _ => return Err(format!("`{name}` is neither a transport nor a setting")),
            }
        }
        Ok(scheme)
    }
}

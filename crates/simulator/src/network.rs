//! Shares links among transfers, max-min fairly, as TCP roughly does.

/// A transfer that would take `wanted_bytes` in this step, if its two links allowed.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub links: [usize; 2],
    pub wanted_bytes: f64,
}

/// The bytes that each demand gets, where `room` is what each link can carry.
pub fn share(demands: &[Demand], mut room: Vec<f64>) -> Vec<f64> {
    let mut granted = vec![0.0; demands.len()];
    let mut open = Vec::from_iter(0..demands.len());
    let mut users = vec![0.0; room.len()];
    for link in demands.iter().flat_map(|demand| demand.links) {
        users[link] += 1.0;
    }
    let (mut fair, mut lowest) = (room.clone(), room.clone());
    while !open.is_empty() {
        for link in 0..room.len() {
            (fair[link], lowest[link]) = (room[link].max(0.0) / users[link], f64::INFINITY);
        }
        for &at in &open {
            let Demand { links: [a, b], wanted_bytes } = demands[at];
            granted[at] = wanted_bytes.min(fair[a]).min(fair[b]);
            (lowest[a], lowest[b]) = (lowest[a].min(granted[at]), lowest[b].min(granted[at]));
        }
        // A link is a bottleneck once none of its transfers is held lower by something else.
        open.retain(|&at| {
            let Demand { links, wanted_bytes } = demands[at];
            let is_bottleneck = |&link: &usize| lowest[link] >= fair[link];
            let is_settled = granted[at] == wanted_bytes || links.iter().any(is_bottleneck);
            for link in links.into_iter().filter(|_| is_settled) {
                room[link] -= granted[at];
                users[link] -= 1.0;
            }
            !is_settled
        });
    }
    granted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_slow_or_modest_transfer_leaves_goes_to_the_others() {
        let demand = |from, wanted_bytes| Demand { links: [0, from], wanted_bytes };
        let demands = [demand(1, 1e9), demand(2, 4.0), demand(3, 1e9), demand(3, 1e9)];
        assert_eq!(share(&demands, vec![100.0, 10.0, 100.0, 100.0]), [10.0, 4.0, 43.0, 43.0]);
    }
}

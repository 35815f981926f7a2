//! Orders that no command would give.

use hawser_relay::admin::{Operator, Order, OrderError};
use hawser_relay::federation::{Directory, Member};

use crate::fleet::Fleet;

/// Bug N571.
#[test]
fn an_operator_can_list_neither_itself_as_a_node_nor_one_that_spoils_other_folders() {
    let fleet = Fleet::start(1, "");
    fleet.admin(&["certify", &format!("n1,r0,{}", fleet.address(1))]);
    let own = Directory::open(fleet.dir.path()).unwrap();
    let (operator, nodes) = (Operator::load(&own).unwrap(), &own.federation.nodes);
    for name in ["operator.invalid", "no such name", "N0"] {
        let add = Order::Add(Member { name: name.into(), ..nodes[1].clone() });
        let answer = operator.order::<bool>(&nodes[0], &add);
        assert!(matches!(answer, Err(OrderError::Refused(_))), "{name}: {answer:?}");
    }
}

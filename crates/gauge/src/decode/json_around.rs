//! What the objects around a document's rows say of them all, such as their station.

use std::rc::Rc;

use serde_json::Value;

use super::declaration::{Declaration, Test};
use super::field::{Role, Selector};
use super::json_members::is_read;
use super::name::{self, Name};

#[derive(Debug, Clone, Default)]
pub(super) struct Heads {
    pub(super) names: Vec<Name>,
    /// The fields of `only`, `unless` and `series`, with the nearest last.
    conditions: Vec<(Role, Value)>,
    depth: usize,
}

impl Heads {
    /// Adds an object, whose member `inner` leads to the rows.
    pub(super) fn and(
        mut self: Rc<Self>,
        declaration: &Declaration,
        object: &Value,
        inner: &str,
    ) -> Rc<Self> {
        let own = Rc::make_mut(&mut self);
        for field in declaration.fields.iter().filter(|field| matches!(field.role, Role::Condition(_))) {
            let value = match &field.from {
                Selector::Place(_) => None,
                Selector::Name(name) => object.get(name).filter(|_| name != inner),
                Selector::Path(_, path) => path.query(object).at_most_one().ok().flatten(),
            };
            own.conditions.extend(value.map(|value| (field.role, value.clone())));
        }
        let is_left = |name: &str| is_read(declaration, &Value::Null, name);
        name::gather(
            declaration,
            object,
            &[&format!("above {}", own.depth)],
            Some(inner),
            &is_left,
            &mut own.names,
        );
        own.depth += 1;
        self
    }

    /// Whether one frame number stands for all the rows.
    pub(super) fn has_frame(&self, declaration: &Declaration) -> bool {
        let mut conditions = (0..).zip(&declaration.conditions);
        conditions.any(|(nth, it)| it.test == Test::Frame && self.field(Role::Condition(nth)).is_some())
    }

    /// What stands for a field that a row lacks.
    pub(super) fn field(&self, role: Role) -> Option<&Value> {
        self.conditions.iter().rfind(|it| it.0 == role).map(|it| &it.1)
    }
}
